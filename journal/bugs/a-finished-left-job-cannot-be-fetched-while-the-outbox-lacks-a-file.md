# A finished left job cannot be fetched while the outbox lacks a file

Found by a model that tested the client's fixes.

**How it showed.** `fetch` and `wait` advised `repair`, without asking the worker. Nothing was lost.

**Cause.** [Our check before sending](../the-check-before-sending.md) ended the whole call.

**Fix.** The call first asks about the job, and sends no request. It fails only if the job is still pending.

**Cost.** While the worker is silent, that error comes only after the usual patience.

**Test.** `testing/regressions/client/a-finished-left-job-cannot-be-fetched-while-the-outbox-lacks-a-file.py`.
