# A cancel while the mirrors were full filled the worker's disk

**Found by** a model that tested large results.

**How it showed.** The cancel never ended, and every user's jobs waited.

**Cause.** The sealed result was written back as files beside the whole blob.

**Fix.** Without room for both, it is written back from its end, and the blob is cut short behind each synced step. The
listing stays, so a restart can seal it again or go on.

**Cost.** A sync for each step, and only when room is short.

**Tests.** `testing/regressions/results/cancel-fills-the-workers-disk.py`.
