# How a fleet agrees on which tasks consume

## The problem
Each worker's owner sets `require_key`, and a worker asks [the coordinator](coordinator.md) only for tasks that it marks. Scripts on the real programs
ran one key twice when a worker lacked the setting, and when a restart added it while the coordinator was off.

## Options
Only the chosen one was built. The others were rejected on paper.

- **A task consumes everywhere if any worker marks it.** One owner's file would then change what another's worker accepts, and that worker's
  earlier keys would still be missing until it next ran.
- **An upload lists the unmarked tasks, and the marked side waits.** This was the first plan. It misses the other order, in which a key runs on the
  marked worker, and a newcomer then runs it unasked. It would also upload a million keys for each new task.
- **Every keyed job asks.** Sweeps with keys would stop whenever the coordinator is off.
- **Both sides wait, and an unmarked task asks once.** Chosen. Once the coordinator has committed that a worker runs a task unasked, it can hold any
  worker that marks it later. So the first needs no further answer, and journals that.

Tasks are stored as claims to names of their own. So moves, compaction and `Freed` facts carry them with no new record, even through a host of 0.5.0.
A field in the handover would have needed its own paging. The tags travel in every batch, at 9 bytes a task, which spares both sides any record of what was sent.

The waiver names a worker and a task. `--without WORKER` would have been less to build, but it lasts for a whole round: a worker that was once
given up for being off would have been excused for every task, unseen, for years.

A job is accepted during a dispute, and only its start waits. Its spend is asked for again afterwards, since the first answer came before the other
worker's keys.

## What it does not cover
- Tasks with different names, or one that is renamed or removed in place of being marked.
- A worker that is removed from the fleet, or that still runs 0.5.0, and every worker while the coordinator's host does.
- A job with no key, which a task without `require_key` accepts.

## Cost
A new task's keyed jobs wait for one answer of the coordinator's. While a task is marked on one worker after another, its keyed jobs wait on all of them.
