# Large results stay on the worker alone after two new disks

**Found by** a model that tested absent workers.

**How it showed.** While the third node was down, the two emptied mirrors got no result for 15 minutes.

**Cause.** The worker chose no holder while any member had yet to report.

**Fix.** It waits only for as many copies as the members that are down could have.

**Test.** `testing/regressions/absence/large-results-stay-on-the-worker-alone-after-two-new-disks.py`.
