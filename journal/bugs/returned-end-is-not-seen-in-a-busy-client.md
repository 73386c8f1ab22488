# An end that Python had returned stayed unseen in a busy client

**Found by** a model that reviewed the fixes to the client.

**How it showed.** A keyless repeat raised `AlreadyOpen` although `run` had returned the first job's end.

**Cause.** Python marks the end after the call is over. If the outbox rolled in between, the job had left the book, and
the mark was dropped.

**Fix.** Such a job is recalled from history and marked at the next turn at the outbox, before any request is planned.

**Test.** `testing/regressions/client/returned-end-is-not-seen-in-a-busy-client.py`.
