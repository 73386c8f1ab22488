# A killed `worker init` could not be repeated

**Found by** a model that tested the operator's commands.

**How it showed.** The repeat said that the folder already held a worker, although it had no key.

**Cause.** `worker.toml` is written before the key.

**Fix.** The command goes on if there is no key and no journal, and that file is just what it would write.

**Test.** `testing/regressions/operator/a-killed-worker-init-cannot-be-repeated.py`.
