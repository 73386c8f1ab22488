# At the quota, only 1,000 repeats got their results

**Found by** a model that reviewed the fixes to room and storing.

**How it showed.** A finished sheet of 1,200 rows was repeated from a second machine, and 200 rows stayed `pending`.

**Cause.** [The first fix](a-repeat-gets-no-result-at-the-quota.md) allowed 1,000 aliases, since the worker could not tell how
much of the room for finishing jobs was left.

**Fix.** [Mirrors now say so](deposits-used-up-the-room-for-finishing-jobs.md). More aliases may use the first half of that room.

**Test.** `testing/regressions/core/sheet-of-over-1000-rows-gets-no-result-at-the-quota.py`.
