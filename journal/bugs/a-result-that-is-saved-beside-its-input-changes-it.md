# A result that was saved beside its input changed it

- **Found by.** A model that tested the client.
- **How it showed.** `--out .` added the result's `reads/x.idx` to the input `reads`. The repeat was a conflict, or without a key
  ran again.
- **Cause.** Only an `--out` inside an input was refused.
- **Fix.** If an input lies under the result's folder, `run` and `batch` read the result's names first, and save nothing if one
  would be new in an input. Refusing every such `--out` would have stopped most uses of `--out .`.
- **Cost.** A round trip for a large result there. A separate `fetch` does not know the inputs, and saves where it is told to.
- **Tests.** `client/a-result-that-is-saved-beside-its-input-changes-it.py`.
