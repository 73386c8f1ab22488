# Full mirrors seal a journal that they cannot hand over

**Found by** a model that tested absent workers.

**How it showed.** With all nodes up, the worker never started.

**Cause.** The witness's log was level, so it seemed to need no room. After the seal it had to fetch every result that a compaction had
named again, and could not.

**Fix.** Whenever a member lags, those results are fetched before the seal, and nothing is sealed unless a majority has them.

**Test.** `testing/regressions/absence/full-mirrors-seal-a-journal-that-they-cannot-hand-over.py`.
