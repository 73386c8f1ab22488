# `worker stop --kill` missed a job that was taken over from another folder

- **Found by.** A model that tested the runner.
- **How it showed.** After a move to a copy, the command said that every job was killed, and the task ran on. `stop
  --wait` had the same gap.
- **Cause.** Both looked only at this folder's locks and mark.
- **Fix.** A runner notes the supervisors that it adopts from elsewhere, and both find their processes too. A copy that
  never took a job over still leaves it alone.
- **Cost.** One more small file in `jobs/`.
- **Tests.** `a_stopped_copy_counts_and_kills_only_the_tasks_that_it_took_over` in `crates/runner/tests/processes`,
  `testing/regressions/runner/stop-kill-misses-a-job-taken-over-from-a-copy.py`.
