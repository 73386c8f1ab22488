# A task's process under another account outlived its outcome

- **Found by.** A model that tested the runner.
- **How it showed.** Under root without `CAP_SYS_RESOURCE`, it ran on after `stop --kill` or its shim's death, beside
  the instrument's next job.
- **Cause.** `prlimit` refuses to read the mark of such a process, and any error was taken for no mark.
- **Fix.** The mark is then read from `/proc/PID/limits`. A process that the worker may not signal is still passed over,
  since any account could otherwise hold the worker up by copying a mark.
- **Cost.** None.
- **Tests.** `testing/regressions/runner/process-of-another-account-outlives-the-outcome.py`.
