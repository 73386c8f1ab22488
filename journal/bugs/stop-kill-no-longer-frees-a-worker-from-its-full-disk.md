# `worker stop --kill` no longer freed a worker from its full disk

**Found by** a model that reviewed the runner's fixes.

**How it showed.** A recovery onto a larger disk waited for the shim that the kill had spared. No release had this.

**Cause.** That shim's handover needed room on the old disk.

**Fix.** Its lock says that it was told to stop. A worker in another folder kills it, and fetches the job's files.

**Cost.** Such a move loses the logs that were only in its memory.

**Test.** `testing/regressions/runner/stop-kill-no-longer-frees-a-worker-from-its-full-disk.py`.
