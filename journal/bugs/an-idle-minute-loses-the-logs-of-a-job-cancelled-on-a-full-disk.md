# An idle minute lost the logs of a job that was cancelled on a full disk

- **Found by.** A model that tested the runner.
- **How it showed.** Ten jobs were cancelled on a full disk. When room came 70 s later, two had lost their logs.
- **Cause.** An idle runner killed all shims but eight, whatever they held.
- **Fix.** A shim that has reported an incomplete result is never retired.
- **Cost.** Such a shim stays until the worker stops.
- **Tests.** `testing/regressions/runner/an-idle-minute-loses-the-logs-of-a-job-cancelled-on-a-full-disk.py`.
