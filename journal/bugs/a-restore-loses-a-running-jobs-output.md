# A restore of the worker's folder lost a running job's output

- **Found by.** A model that reviewed or tested the runner.
- **How it showed.** Four ordinary ways of restoring each lost cycles of a run. A backup that kept access times interrupted one, with nothing restored.
- **Cause.** Jobs ran inside the folder that is backed up, and the shim could only guess from files' times what had been done to it.
- **Fix.** Jobs run in [the run folder](../the-run-folder.md).
- **Tests,** in `testing/regressions/runner/`: `restores-of-the-workers-folder-under-a-job.py`, `a-backup-that-keeps-access-times-interrupts-a-run.py`.
