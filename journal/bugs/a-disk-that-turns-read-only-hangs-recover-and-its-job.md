# A disk that turned read-only hung `worker recover` and its job

**Found by** a model that tested the operator's tools.

**How it showed.** After an ext4 error, a recovered or copied worker waited for good, and `stop --kill` failed.

**Cause.** The shim could write no handover, a cancel is a file there too, and the lock was opened for writing.

**Fix.** After 15 s, a shim there whose task has ended is killed, and the job is `interrupted`. A cancel becomes one SIGTERM, which the script does not cover. The lock falls back to reading.

**Cost.** Logs that were only in that shim's memory are lost. A task that ignores SIGTERM needs `stop --kill`.

**Test.** `testing/regressions/runner/a-disk-that-turns-read-only-hangs-recover-and-its-job.py`.
