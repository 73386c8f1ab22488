# A deleted run folder was blamed on the task

**Found by** a model, on real processes, before any release had it.

**How it showed.** After the run folder of an idle worker was deleted or moved, no job started, and each said that its program did not exist.

**Cause.** The error from making the job's folder was passed on bare.

**Fix.** It now names the run folder, and says that the worker needs a restart, which makes a new one.

**Test.** `testing/regressions/runner/a-deleted-run-folder-is-blamed-on-the-task.py`.
