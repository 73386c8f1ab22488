# `worker stop --wait` gave up on a result that was moving

**Found by** a model that reviewed the fixes to the mirrors and to stopping. No release had it.

**How it showed.** The only node's disk was replaced during a slow upload. The stop exited with 1 while the upload ran at full rate.

**Cause.** [Progress](stop-wait-judged-by-a-glance.md) was counted only above the most that the mirrors had ever held.

**Fix.** That mark begins again with each change of members.

**Test.** `testing/regressions/operator/stop-wait-gives-up-on-a-result-that-is-moving.py`.
