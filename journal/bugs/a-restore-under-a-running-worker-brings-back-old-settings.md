# A restore under a running worker brought back old settings

- **Found by.** A model that tested the operator's tools.
- **How it showed.** The next reload, or `worker mirrors`, applied the backup's file. The worker left its fleet, and a key ran twice.
- **Cause.** A reload asked whether the files were old only if a start had found so.
- **Fix.** Reloads use the test that starts do, and need `--force` for old files. No command but `reload` applies a file that removes
  `fleet` or a `require_key`.
- **Tests.** `operator/a-restore-under-a-running-worker-brings-back-old-settings.py`, and
  `files_that_are_restored_under_a_running_worker_need_a_forced_reload`.
- **Cost.** After such a restore, restart the worker before editing its settings.
