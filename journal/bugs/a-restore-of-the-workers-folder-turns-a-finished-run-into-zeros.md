# A restore of the worker's folder turned a finished run into zeros

- **Found by.** A model that tested the runner.
- **How it showed.** The worker's folder was restored while a result was going to the mirrors. The job was
  `interrupted`, and its file was zeros.
- **Cause.** Files gave their blocks back as soon as those were sealed in the worker's folder, which was then the only
  copy.
- **Fix.** Files stay whole while there is room, and otherwise give back only what a quorum has. A start fetches that
  back, and seals the rest. See [holes after a quorum](../holes-after-a-quorum.md).
- **Cost.** A large result lies on the disk twice until it is stored. On a tight disk, sealing keeps pace with the
  uplink.
- **Tests.** `testing/regressions/runner/a-restore-of-the-workers-folder-turns-a-finished-run-into-zeros.py`, and the
  story `a_hollow_folder_outlasts_a_restore_of_the_workers`, and `runner/a-worker-is-moved-at-every-step-of-a-run.py`.
