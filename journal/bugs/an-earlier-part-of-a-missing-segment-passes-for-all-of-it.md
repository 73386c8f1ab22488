# An earlier part of a missing segment passed for all of it

**Found by** a model that reviewed the fixes of the client.

**How it showed.** The live segment was deleted, and put back from a backup that was one job older. That job's key ran
on a second worker.

**Cause.** Only the manifest knew the segment's length, and it is not saved at each request.

**Fix.** The segment is made again from [its copy](a-copy-of-a-busy-home-lacks-its-whole-live-segment.md).

**Cost.** None beyond that copy's.

**Tests.** `testing/regressions/client/an-earlier-part-of-a-missing-segment-passes-for-all-of-it.py`.
