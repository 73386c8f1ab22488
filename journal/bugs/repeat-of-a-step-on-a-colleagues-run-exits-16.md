# The late repeat of a step on a colleague's run exits with 16

- **Found by.** A model that tested the core.
- **How it showed.** A keyed step named a file of a colleague's run by key. Nine days later, the same command on
  another machine gave `key_held` instead of the step's job. Nothing ran twice.
- **Cause.** `source_for` in `client/sources.rs` allows for a dropped source only by a whole ID or `NO_SUCH_KEY`.
  A colleague's dropped job answers `KeyHeld`, without its ID.
- **Fix.** That answer names the job once it is dropped. A step whose own key is spent uses the ID, so the worker
  still compares the work. The ledger keeps no readers, so anybody who sees the key as held learns the ID. It is a digest
  over a random nonce, and gives no access.
- **Test.** `testing/regressions/core/repeat-of-a-step-on-a-colleagues-run-exits-16.py`.
