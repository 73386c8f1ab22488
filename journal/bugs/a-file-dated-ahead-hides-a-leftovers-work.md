# A file that was dated ahead hid a leftover's work

- **Found by.** A model that reviewed the fixes to the runner.
- **How it showed.** A task copied a file from a computer whose clock was ahead. `linger` then stopped a process that
  was updating a result in place, and the job succeeded with the unfinished file.
- **Cause.** The shim compared only the latest time among the job's files, which that file pinned.
- **Fix.** It compares the sum of all their times.
- **Cost.** None.
- **Tests.** `linger_excuses_no_process_that_is_at_work`, and
  `testing/regressions/runner/a-file-dated-ahead-hides-a-leftovers-work.py`.
