# A run that had written most of its room shut out every small job

- **Found by.** A model that reviewed the fixes to the runner.
- **How it showed.** With half the disk free, a task with no output waited for the run's end, and a request with an
  input of 4 bytes expired. No release had this.
- **Cause.** Small things had to leave the whole promise free, although the run's files had already taken most of it.
- **Fix.** While whole promises leave nothing, the worker counts each run's files every second, and small things need
  leave only the rest. Holes, hard links and inputs do not count, and a sixteenth stays for sealing. The worker counts
  rather than the shim, which it cannot hear after a restart. A fixed allowance was rejected, since one sweep would use
  it up.
- **Cost.** On a tight disk, a thread walks those files for at most a fifth of the time. If a run deletes files, small
  jobs can take that room until the next count.
- **Tests.** The story `a_small_job_need_not_leave_free_what_a_run_has_written`,
  `only_the_room_that_a_job_has_taken_counts_as_written`, and
  `testing/regressions/results/a-run-that-has-written-its-room-shuts-out-every-other-job.py`.
