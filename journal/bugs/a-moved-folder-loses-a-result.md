# Moving a worker's folder under a job gave `succeeded` with an empty result

- **Found by.** A model that tested the runner.
- **How it showed.** After a rename, the task's `mkdir -p $SEALRUN_OUT/calls` made the old path anew, and its files went
  there.
- **Cause.** The shim's working folder follows a rename, and the task's full paths do not. Nothing compared them.
- **Fix.** The shim compares them at each look and at the end. If the old name leads to any other folder, the job is
  `interrupted`, and its note says where its files may be. So is [one whose name leads nowhere](a-job-can-succeed-with-its-output-cut-short.md).
  Such looks missed [a rename that was undone](a-rename-that-is-undone-goes-unseen.md).
- **Cost.** Two `stat` calls for each job and each look.
- **Tests.** `a_job_whose_folder_was_moved_is_not_vouched_for` in `crates/runner/tests/processes`,
  `testing/regressions/runner/renamed-worker-folder-loses-a-running-jobs-result.py`.
