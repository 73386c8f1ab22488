# `worker stop` hung once a restore had taken the worker's socket

**Found by** a model that tested the operator's tools.

**How it showed.** After `rsync --delete` from a backup, no command reached the running worker.

**Cause.** `admin.sock` was made only at the start.

**Fix.** The worker makes it again, and a `stop` that gets no answer says so.

**Cost.** One `stat` a second.

**Test.** `testing/regressions/runner/stop-hangs-once-a-restore-has-taken-the-workers-socket.py`.
