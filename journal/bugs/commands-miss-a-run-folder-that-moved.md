# Commands missed a run folder that had moved with its worker

**Found by** a model, on real processes, before any release had it.

**How it showed.** The folder that holds a worker and its run folder got another path, as when a disk is mounted elsewhere. Until the worker's
next start, `worker kept` listed none of a reagent's scratch files, and `worker stop --kill` exited with 0 while the task ran on.

**Cause.** The worker's folder names its run folder by a full path, which only a start corrected.

**Fix.** Commands first look beside the worker's folder, for a run folder of that name that was last used under the old path.

**Test.** `testing/regressions/runner/commands-miss-a-run-folder-that-moved-with-its-worker.py`.
