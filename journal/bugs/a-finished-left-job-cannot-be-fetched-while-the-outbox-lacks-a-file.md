# A finished left job cannot be fetched while the outbox lacks a file

**Open.** Found by a model that tested the client's fixes.

**How it showed.** `fetch` and `wait` advised `repair`, without asking the worker. Nothing was lost.

**Cause.** [Our check before sending](../the-check-before-sending.md) ends the whole call. It stays, because the old bug was a second run.

**Towards a fix.** None was tried. The call should hold the request back, and still watch the job.

**Test.** `testing/regressions/client/a-finished-left-job-cannot-be-fetched-while-the-outbox-lacks-a-file.py` is expected to fail.
