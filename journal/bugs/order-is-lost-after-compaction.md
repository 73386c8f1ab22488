# After a week in the queue and a restart, newer jobs started first

**Found by** a model that tested the core.

**How it showed.** Jobs of day 5 started before those of day 1, after a restart on day 9.

**Cause.** Recovery went by the place in the log, and compaction had carried the older jobs to its end.

**Fix.** Recovery sorts by the receipt's time, and then by the entry that first had the job, which a carried record now
names.

**Cost.** One optional field.

**Tests.** `jobs_keep_their_order_through_compaction_and_a_restart`, and
`testing/regressions/core/order-lost-after-compaction.py`.
