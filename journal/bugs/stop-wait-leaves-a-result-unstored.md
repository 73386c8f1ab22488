# `worker stop --wait` returned before a result was on the mirrors

**Found by** a model that tested the operator's tools. Release 0.3.0 has it too.

**How it showed.** With no fault, `worker stop --wait` and then `worker recover` on a new machine ended a reagent's run
as `interrupted`, if its result was over 96 KiB.

**Cause.** A stopping worker waited until the blob was sealed, and left its copies to the next start.

**Fix.** It also waits for the copies and the outcome, for as long as [they get further](stop-wait-judged-by-a-glance.md).

**Cost.** Such a stop lasts as long as the upload. A plain `worker stop` cuts it short.

**Test.** `testing/regressions/operator/stop-wait-leaves-a-result-unstored.py`.
