# A worker whose run folder was deleted started nothing

**Found by** a model that listed the known bugs.

**How it showed.** A reagent waited until somebody restarted the worker.

**Cause.** Only a start makes the folder, and the shims' sandboxes hold the old one.

**Fix.** A worker that finds the folder deleted starts itself again, once no job runs and if its settings can be read. It does not after a rename, since that folder may hold output.

**Cost.** As at any start, an edit of `worker.toml` that was not reloaded takes effect.

**Test.** `testing/regressions/limits/a-worker-whose-run-folder-was-deleted-starts-nothing.py`.
