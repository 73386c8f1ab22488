# An R cluster that was left open failed its job

- **Found by.** A model that reviewed or tested the runner.
- **How it showed.** The cluster's idle workers exited with 1 after a script that had saved its result.
- **Cause.** No setting could excuse an exit code.
- **Fix.** `daemons = ["R"]`. [The verdict](../verdicts-by-rule.md) ignores how those end.
- **Tests,** in `testing/regressions/runner/`: `r-cluster-that-is-left-open-fails-the-job.py`.
