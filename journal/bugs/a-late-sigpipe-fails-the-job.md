# A producer that ended by SIGPIPE long after its task failed a whole result

- **Found by.** A model that reviewed the fixes to the runner.
- **How it showed.** `head -n 3 < <(vmstat -n 8)` failed, and passed with a faster producer. No release had this.
- **Cause.** SIGPIPE was excused only within `stop_grace`, like the signals that may come from outside.
- **Fix.** It is always excused. If the pipe's reader failed, its own end shows that.
- **Cost.** A writer whose reader is outside the job, and dies, is excused too. A helper that takes longer than
  `stop_grace` to obey the task's SIGTERM still fails the job, unless the task waits for it.
- **Tests.** `a_producer_may_end_by_sigpipe_however_late`, the mutant `late-sigpipe-blamed`, and
  `testing/regressions/runner/a-producer-that-ends-by-sigpipe-fails-the-job.py`.
