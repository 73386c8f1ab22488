# A new worker with copied settings started paused

- **Found by.** A model that reviewed the fixes to the worker. No release has it.
- **How it showed.** After `cp w/worker.toml* w2/`, the new worker said that its journal may have lost spent keys.
- **Cause.** `worker.toml.applied` [shows that a worker has served](emptied-journal-skips-the-pause.md), but did not say which.
- **Fix.** It has the worker's address.
- **Test.** `testing/regressions/operator/new-worker-with-copied-settings-starts-paused.py`.
