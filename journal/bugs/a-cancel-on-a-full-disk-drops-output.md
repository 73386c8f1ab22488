# A cancel on a full disk dropped a job's logs and hid its files

- **Found by.** A model that tested the runner.
- **How it showed.** None of 17,000 lines was anywhere, and `worker kept` did not list the job's file.
- **Cause.** Logs that were only in memory were dropped. The workspace stayed in its slot, and later got a name that is
  no job's.
- **Fix.** The workspace is renamed to `left/JOB.unstored`. A thread of the shim writes the logs to `left/JOB.logs` once
  there is room, so the cancel still ends the job at once.
- **Cost.** Those logs are still lost if the shim ends first, as when its worker stops.
- **Tests.** `output_that_was_given_up_is_kept_whole` in `crates/runner/tests/processes`,
  `testing/regressions/runner/cancel-on-a-full-disk-drops-logs-and-hides-files.py`.
