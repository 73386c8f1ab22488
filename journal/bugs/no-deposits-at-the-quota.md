# At an institute's quota, results cannot be collected while the worker is off

**Found by** a model that tested the core.

**How it showed.** `fetch` said `accepted` of a job that had succeeded, with its mirror up. The job had ended at the
quota, or its worker had run on there for 10 days.

**Cause.** `may_deposit` needed room in the journal, although mirrors keep room to finish jobs. Compaction goes on, and
trims the entry that an old deposit needs.

**Fix.** A deposit is part of finishing a job, so only the worker's own full disk delays it. Compaction's carried jobs then
get their new deposits too.

**Cost.** Deposits use some of the room that a mirror keeps beyond a quota, which is the journal's size again and 1 MiB.

**Tests,** in `testing/regressions/`:

- `core/job-that-ends-at-the-quota-cannot-be-collected.py`
- `core/result-kept-for-days-at-the-quota-cannot-be-collected.py`
