# A left cancel was judged by a clock's jump that the journal lacked

**Found by** a model that read the code. It was not shown on real processes.

**How it showed.** For a minute after a second jump was taken back, a receipt could seem later than a refusal that followed it.
A left copy of the refused cancel would then spare that job.

**Cause.** `Clock::past_skips` added the last jump before the mirrors had been heard. That was meant for reports, but cancels and the queue's order used it too.

**Fix.** It counts only the journal's skips, as receipts do. Reports use `Clock::for_reports`.

**Cost.** None.

**Test.** It went with that code, when skips were [replaced](../worker-time.md).
