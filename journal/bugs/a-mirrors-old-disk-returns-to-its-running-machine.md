# A mirror's old disk returns to its running machine

**[A limit](../the-limits.md).** Found by the developers. `testing/regressions/limits/a-home-keeps-its-job-after-a-mirrors-old-disk-returns.py` checks what does hold.

**How it shows.** The only node is copied to another machine, and a reagent runs. The node is later started on its first machine again,
which has not rebooted. A worker that is recovered from it runs that key again.

**Cause.** The first machine's disk and memo are just as a stop left them. Only the second machine and the worker know of the time between.

**What was weighed.** These were worked out on paper.

| Option | Why not |
|---|---|
| A stop deletes the memo | Every restart would count as a reboot, and a sole mirror that has rebooted is still believed. |
| A copied folder takes a new address | The old disk would keep the old address, and a node could no longer be moved. |
| The other nodes remember that a mirror was copied | That would serve a cluster, where it takes a lost worker too. It needs a new message, and a sole node has no others. |
