# A worker that was moved off a full disk kept an empty log

**Found by** a model that tested the operator's tools.

**How it showed.** After a copy to a larger disk and a cancel, `worker kept` gave an empty `stdout`.

**Cause.** The log was fetched with the job's handover, while the shim was still saving it, and never again.

**Fix.** Logs are fetched only when no shim there holds any, and again when a shim has left.

**Cost.** If the new worker restarts before the old disk has room, the log lands in the former run folder alone.

**Test.** `testing/regressions/runner/a-worker-moved-off-a-full-disk-keeps-an-empty-log.py`.
