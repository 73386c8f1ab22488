# A worker that missed a move waited for the old coordinator

- **Found by.** A model that tested fleets.
- **How it showed.** Its reagents waited for up to 5 minutes for a host that had been switched off.
- **Cause.** Only the coordinator's own answer made a worker read the roster early.
- **Fix.** So does a batch that has had no answer for 5 s.
- **Tests.** `fleet/a-worker-that-misses-a-move-waits-for-the-old-coordinator.py`, and the mutant `a-silent-host-causes-no-read`.
- **Cost.** One more read for each outage.
