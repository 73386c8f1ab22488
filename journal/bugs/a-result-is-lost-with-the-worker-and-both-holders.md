# A result is lost with its worker's disk and both holders'

**Found by** the developers, and reproduced on real processes by a model.

**How it shows.** A job succeeded with three mirrors up. Later the worker and the two mirrors that held the result lost
their disks. The third rebuilt the worker, and had no result.

**Cause.** A result is stored on [two of the three mirrors](../blob-holders.md), so those three disks held every copy.

**Open, and no full fix exists.** A job must be able to end while one node is down, and then its result is confirmed on
just those three disks. No protocol brings back bytes whose every copy is gone, so only waiting for all three mirrors
would close this, and one dead node would then stop all results. The test's own case could be narrowed: a third copy
made later would have saved it, for half as much again in relay traffic and disk. That was not tried.

**Tests,** in `testing/regressions/`, which are expected to fail:

- `core/result-lost-with-the-worker-and-both-holders.py`
