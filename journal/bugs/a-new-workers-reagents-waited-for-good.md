# A new worker's reagents waited without cause

**Found by** a model that reviewed the fixes to mirrors and fleets. No release had it.

**How it showed.** A new worker waits for every other's mark. It waited for its own, for good, if the relay lost its disk
meanwhile. And it waited for a spare that had never run, if that one's `worker init` had failed once.

**Cause.** The upload was never begun again while it waited. And `init` left its mark only in a folder that it had just made.

**Fix.** An upload whose own mark is gone begins again, and each connection checks an upload once it is whole. `init` leaves the
mark whenever the folder has no journal.

**Tests,** in `testing/regressions/fleet/`: `new-worker-waits-for-its-own-mark.py` and `repeated-init-stalls-every-new-workers-reagents.py`.
