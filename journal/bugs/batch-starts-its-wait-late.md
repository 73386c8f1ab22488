# `batch` starts its `--wait` late

- **Found by.** A model that tested the clients.
- **How it showed.** With a frozen worker, `batch --wait 10s` took 20 s or more.
- **Cause.** `batch/mod.rs` starts the limit only after the cards, the checks and the submission, each of which may
  wait for the worker. `cancel` has the same shape.
- **Fix.** The time counts from the start of `batch` and `cancel`. Once the requests are saved they still get 3 s, or
  the whole of a shorter limit, so that a slow check does not keep them from being sent.
- **Test.** `testing/regressions/client/batch-starts-its-wait-late.py`.
