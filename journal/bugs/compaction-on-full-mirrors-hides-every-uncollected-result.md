# A compaction on full mirrors hides every uncollected result

**Found by** a model that tested absent workers.

**How it showed.** Week-old results could not be fetched until their worker ran again.

**Cause.** Full mirrors took the trim on overdraft, which voided the old deposits, and refused the entry with the new ones.

**Fix.** That entry may use the same overdraft.

**Test.** `testing/regressions/absence/compaction-on-full-mirrors-hides-every-uncollected-result.py`.
