# A sole node's wrong clock expired left jobs

- **Found by.** A model that reviewed the worker's fixes. It was never released.
- **How it showed.** The node was 30 days ahead while a worker started. A job that had just been left was refused as
  expired, and worker time stayed 30 days ahead.
- **Cause.** A start believed a single mirror against the worker's own clock.
- **Fix.** A step of over 15 minutes needs a second witness: another mirror, or the worker's clock being behind its
  journal.
- **Cost.** With one mirror, a worker whose clock lost over 15 minutes while it was off, but less than its time off,
  accepts requests that much too late, as 0.3.0 did. Two mirrors that are both ahead are still believed. Nothing tells
  these cases from their opposites.
- **Tests.** `testing/regressions/promises/a-nodes-wrong-clock-expires-left-jobs.py`.
