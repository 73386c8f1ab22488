# A restart reorders the queue after a clock's jump was forgiven

**Found by** a model that tested the core and its clocks.

**How it showed.** A job from an older card went ahead of one that was accepted before it.

**Cause.** The queue is rebuilt by receipts' times, and a receipt leaves out the skips that its request does.

**Fix.** They are added back before sorting, and before a refused cancel is compared with a job.

**Cost.** None.

**Test.** `testing/regressions/core/a-restart-reorders-the-queue-after-a-forgiven-clock-jump.py`.
