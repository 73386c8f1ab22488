# After a failed sync, a home collected a result that its disk never got

**Found by** a model that tested failing disks.

**How it showed.** A second `wait` exited with 0 and told the worker that the result was collected. Once the cache was
dropped, the outbox was damaged.

**Cause.** Linux marks pages clean when their write fails. The next sync moved the header past the outcome without
writing it.

**Fix.** Each sync first checks all that follows the synced length, and writes it again.

**Cost.** Unsynced records may be written twice.

**Tests.** `testing/regressions/stress/a-failed-sync-of-the-home-collects-a-result-that-it-lost.py`.
