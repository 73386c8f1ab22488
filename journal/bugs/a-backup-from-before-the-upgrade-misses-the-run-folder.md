# A backup from before the upgrade missed the run folder

- **Found by.** A model that tested the operator's tools.
- **How it showed.** A backup by 0.4.0 was restored under a new name. A finished run in `w.jobs` was `interrupted` with
  no files, and `retire` exited with 0.
- **Cause.** The worker searched beside itself only if its last run folder was gone, and an old folder always has one
  inside.
- **Fix.** Every start searches, and `kept` and `retire` use the same search.
- **Cost.** Each start lists the worker's parent folder.
- **Tests.** `testing/regressions/operator/a-backup-from-before-the-upgrade-misses-the-run-folder.py`.
