# A run that spanned the upgrade read a neighbour's jobs

- **Found by.** A model that tested the operator's tools.
- **How it showed.** A task that 0.4.0 had started read and emptied a file in the new run folder of the worker beside
  its own.
- **Cause.** Its sandbox was fixed before that folder existed, and hid only workers' own folders.
- **Fix.** No run folder is made while a neighbour has an earlier release's shim in its inner `jobs`.
  The shim's own mark tells its release. Going by the folder's marker failed 6 runs of 10, since the upgraded neighbour writes one.
- **Cost.** Such a worker runs jobs inside its folder, with a warning, until a start after that shim has gone.
- **Tests.** `testing/regressions/operator/a-run-that-spans-the-upgrade-reads-a-neighbours-jobs.py`.
