# Replayed storage orders made a result unreadable on every mirror

**Found by** a model that tested the core.

**How it showed.** A result stayed uncollected for 10 days, and the nodes restarted. The frames that had stored it were
replayed, and the worker was switched off. `fetch` then stalled with all mirrors up.

**Cause.** A restarted mirror takes a replayed session for a new one, and checked only drops for freshness. So the first list of
readers came back, which is dated before the log's start and admits nobody.

**Fix.** An order with a list that is dated before the stored one must be fresh, as a drop must. It is not refused outright, since a
journal that was lost begins at a lower entry.

**Test.** `testing/regressions/core/replayed-orders-strand-a-result.py`.
