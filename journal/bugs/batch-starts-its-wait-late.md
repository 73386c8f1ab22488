# `batch` starts its `--wait` late

- **Found by.** A model that tested the clients.
- **How it showed.** With a frozen worker, `batch --wait 10s` took 20 s or more.
- **Cause.** `batch/mod.rs` starts the limit only after the cards, the checks and the submission, each of which may
  wait for the worker. `cancel` has the same shape.
- **Fix.** Open: there was no time to try one.
  The limit could start with the command.
- **Test.** `testing/regressions/client/batch-starts-its-wait-late.py`, expected to fail.
