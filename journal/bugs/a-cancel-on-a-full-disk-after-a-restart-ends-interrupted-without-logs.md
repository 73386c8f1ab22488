# A cancel on a full disk after a restart lost the logs

- **Found by.** A model that tested the runner.
- **How it showed.** A job that had outlived its worker was cancelled on a full disk. It ended `interrupted`, with no
  log.
- **Cause.** After a cancel, a shim tried its last handover only once.
- **Fix.** It waits for room, as for any other handover.
- **Cost.** Such a job shows as `running` until there is room for one small file. Its task has stopped by then.
- **Tests.** `testing/regressions/runner/a-cancel-on-a-full-disk-after-a-restart-ends-interrupted-without-logs.py`.
