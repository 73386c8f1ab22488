# At an institute's quota, a repeat from another machine gets no result

**Found by** a model that tested the core.

**How it shows.** The repeat of a job that had succeeded stayed `pending`.

**Cause.** A request whose key is spent needs room to record its alias. Only [a
cancel](cancel-by-key-is-ignored-at-the-quota.md) may use the room that is kept for ending jobs.

**Open.** The worker could report the key's job without a record.

**Tests,** in `testing/regressions/`, which are expected to fail:

- `core/repeat-gets-no-result-at-the-quota.py`
