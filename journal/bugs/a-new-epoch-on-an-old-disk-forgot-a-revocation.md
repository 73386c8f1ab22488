# A new epoch on an old disk forgot a revocation

- **Found by.** A model that read the code.
- **How it showed.** Bob was revoked. The worker was restored from an earlier backup with a reboot, and its only mirror was lost. Bob then ran a keyless job.
- **Cause.** The pause after the gap asked the owner to check the grants, but held only jobs with keys.
- **Fix.** If most mirrors are lost or restored and the worker's own disk may be old, the pause holds every job.
- **What remains.** Until the owner revokes him again, Bob can still read his results and queue jobs.
- **Tests.** `testing/regressions/operator/a-new-epoch-on-an-old-disk-forgets-a-revocation.py`, and the mutant `an-old-disk-runs-new-work`.
