# A hung share beside the worker's folder stopped every job

- **Found by.** A model that tested faults of real installations.
- **How it showed.** Jobs were shown as started, never began and could not be cancelled, although none used the share.
- **Cause.** Before a spawn, the shim's only thread looked for other workers in every folder beside its own.
- **Fix.** A mount point that may need a server is looked into by a thread, and waited for once, for 2 s. Skipping mount
  points would have left a worker on its own share unhidden. A hung share in a task's `PATH` still holds its job up, and
  so does one in `hide` when a shim starts.
- **Cost.** Each shim's first look at a hung share takes 2 s.
- **Tests.** `a_silent_path_is_waited_for_once_and_its_late_answer_counts` in `crates/runner`,
  `testing/regressions/field/hung-share-beside-the-worker-stops-every-job.py`.
