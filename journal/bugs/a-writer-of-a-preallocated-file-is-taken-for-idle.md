# A process that filled a preallocated file was killed as idle

- **Found by.** A model that tested the runner.
- **How it showed.** A leftover that wrote 1 MB a second was killed after 61 s.
- **Cause.** Only a change of the files' lengths counted as output.
- **Fix.** What `/proc/PID/io` says that the processes wrote counts too.
- **Cost.** None.
- **Tests.** `linger_excuses_no_process_that_is_at_work` in `crates/runner/tests/processes`,
  `testing/regressions/runner/leftover-that-fills-a-preallocated-file-is-taken-for-idle.py`.
