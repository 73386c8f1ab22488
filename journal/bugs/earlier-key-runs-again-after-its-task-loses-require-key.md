# A key from before `require_key` runs again once the task loses it

- **Found by.** A model that tested the core.
- **How it showed.** FC1 ran, its task gained `require_key`, and a colleague's FC1 got `conflict`. The task lost it again,
  and the colleague's repeat ran.
- **Cause.** The ledger could not tell those keys from the ones used after the loss, and took all for their users' own.
- **Fix.** The journal notes when each task last lost `require_key`. A key that was accepted before then counts for everyone.
- **Test.** `testing/regressions/core/earlier-key-runs-again-after-its-task-loses-require-key.py`.
