# A deleted result stayed on a mirror that was away

**Found by** a model that tested results.

**How it showed.** The worker restarted before the holder was back, and the sealed bytes stayed for good.

**Cause.** The order to drop lived in memory, and a worker with no blob did not list its mirrors at a start.

**Fix.** A worker whose journal has a deletion lists them at each start.

**Cost.** Such a worker opens its bulk connection at each start.

**Tests.** `a_holder_that_missed_a_deletion_drops_the_result_after_a_restart`, and
`testing/regressions/results/deleted-result-stays-on-a-mirror.py`.
