# Turns starved a sweep of short jobs

**Found by** a model that reviewed [the shims' turns](journal-stalls-in-the-flood.md#the-fix), which caused it.

**How it showed.** One account ran two workers on three cores. While one was busy or its disk hung, the other started none of 20
trivial jobs in 30 s.

**Cause.** A worker takes back the starts that it committed ahead if no job ends for 250 ms. A shim that was waiting for a turn then
lost its offer, and began a new wait of 2 s for the next, for ever.

**Fix.** The 2 s count over all of a shim's waits since its last start. Keeping the turn for the next offer would let an idle shim hold one.

**A cost that stays.** The reviewer timed 2,000 jobs of `sleep 0.02` on 32 slots and three cores at 15 s, against 6.5 s without turns, in one run each.

**Test.** `testing/regressions/runner/sweep-never-starts-while-another-worker-has-the-turns.py`.
