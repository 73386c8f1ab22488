# A restored worker undid its new token

- **Found by.** A model that tested the operator's tools.
- **How it showed.** The token was corrected while the worker waited for the relay. It then wrote the expired one back, and could store no
  large result.
- **Cause.** Its link had found the new token in the file, but the worker merged the journal's settings with the text that it had started
  on.
- **Fix.** Until it serves, the worker takes any text of `worker.toml` that has another token.
- **Tests.** `operator/a-restored-worker-undoes-its-new-token-and-stores-no-large-result.py`.
- **Cost.** One read of that file for each step of a start.
