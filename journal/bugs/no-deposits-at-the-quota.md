# At an institute's quota, results cannot be collected while the worker is off

**Found by** a model that tested the core.

**How it shows.** `fetch` said `accepted` of a job that had succeeded, with its mirror up. The job had ended at the
quota, or its worker had run on there for 10 days.

**Cause.** `may_deposit` needs room in the journal, although mirrors keep room to finish jobs. Compaction goes on, and
trims the entry that an old deposit needs.

**Open.** A deposit could count as part of finishing a job, and a trim could wait for new deposits.

**Tests,** in `testing/regressions/`, which are expected to fail:

- `core/job-that-ends-at-the-quota-cannot-be-collected.py`
- `core/result-kept-for-days-at-the-quota-cannot-be-collected.py`
