# Compaction carries records forward; it takes no snapshots

## The problem

A worker owes 7 days of statements and must forget older ones, on its own disk and on three mirrors
that cannot read them. Spent keys, grants and unfinished jobs must outlive any number of compactions.

## Options

| Option | What it costs |
|---|---|
| Snapshot the state, ship it, drop the log | A snapshot holds 7 days of outcomes: 1.3 GB for a worker with 300,000 jobs of 4 KiB. It would cross the lab's uplink at every compaction, and mirrors would need a second protocol to install one. |
| Snapshot only the index | Small, but the outcomes must still live somewhere that is trimmed in its own way. |
| Append again what is still needed, then trim the head | Jobs expire in nearly the order that they were written, so almost nothing is copied. Each key and grant is rewritten once a week. Mirrors need only append and trim. |

Only the third was built. The sizes are arithmetic, not measurements.

Age comes from a clock record at the head of each entry, which names the newest *committed* entry.
Dating an entry by when it was written would be wrong: after a three-day outage of the mirrors, its
outcome would be kept for only four days after anyone could first see it.

## What went wrong on the way

All three were found by reading the first draft against a crash at each step, before it ran.

1. **A carry cut in two would have run a job twice.** A job is carried as two records, *accepted* and
   its last one, and both can be near the size of an entry, so they cannot always share one. If a crash
   keeps only the copy of *accepted*, the next compaction sees that the job's first record is recent,
   skips it, and trims the only record of its start. The fix: a job whose last record is older than its
   first is carried again.
2. **Carrying each record when its own turn comes never ends.** It looked simpler. But the two records
   then leapfrog, seven days apart, and one is always too young for the job to be dropped.
3. **A statement could have been signed twice.** Statements are signed when their entry is written. A
   record copied out of the open batch had no signature yet, so it and its copy would have got different
   Merkle paths, and one job two different outcomes. The batch is now written before it is copied from.

## The price

A job that straddles the cut, accepted before it and ended after it, is kept for up to 14 days.
