# A queue that was full of one task's jobs shut out every other

**How it showed.** Two users had 1,100 rows with inline inputs waiting for a task with one slot. A third user's reagent, for another
task, was not accepted, although three slots were idle.

**Cause.** The queue's memory had a limit for all, and one of three quarters for each user. Two users could use it all.

**Fix.** Beyond those limits, each user may still queue 8 jobs of each task, in a reserve of 32 MiB. The client sends more as those start.
`worker status` shows `queue_full`.

**Not chosen.** A share for each task. Two busy tasks would fill the queue as two users did, and a worker with one task would lose room.

**The limit.** About 40 such lines of the largest inline inputs fill the reserve too.

**Tests.** `testing/regressions/core/two-users-waiting-rows-shut-out-every-other-task.py`, and the unit test in `scheduler/queue.rs`.
