# At an institute's quota, a repeat from another machine gets no result

**Found by** a model that tested the core.

**How it shows.** The repeat of a job that had succeeded stayed `pending`.

**Cause.** A request whose key is spent needs room to record its alias. Only [a
cancel](cancel-by-key-is-ignored-at-the-quota.md) may use the room that is kept for ending jobs.

**Fix.** While only the mirrors are short of space, up to 1,000 aliases in a row may use that room too. An alias without a
record was not built: after `forget-keys`, a held copy of the request could then run.

**Test.** `testing/regressions/core/repeat-gets-no-result-at-the-quota.py`.
