# An interrupted run's outcome did not name its scratch

- **Found by.** A model that tested the runner.
- **How it showed.** After `worker stop --kill`, a run that had its raw data in `TMPDIR` looked empty.
- **Cause.** A salvage wrote its remarks only to the log.
- **Fix.** They wait in `jobs/JOB.notes`, and go into the outcome.
- **Cost.** None. On a full disk they are still only logged.
- **Tests.** `testing/regressions/runner/an-interrupted-runs-outcome-does-not-name-its-scratch.py`.
