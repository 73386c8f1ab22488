# `worker recover` hung after the old disk had died under a job

- **Found by.** A model that tested faults of real installations.
- **How it showed.** The command never returned, the job stayed `running` past a cancel, and its instrument's next job
  never started.
- **Cause.** The old shims retried their handovers for ever. The new worker found them, got EIO from their folder, and
  took that for a fault that would pass.
- **Fix.** After 15 s of that error, the folder counts as deleted: its processes are killed, and their jobs are
  `interrupted`.
- **Cost.** A task that still runs on such a disk is killed.
- **Tests.** `testing/regressions/field/recover-hangs-after-a-disk-dies-under-a-job.py`.
