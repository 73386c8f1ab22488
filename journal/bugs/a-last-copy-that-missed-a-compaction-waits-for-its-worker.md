# A last copy that missed a compaction waits for its worker

**Open.** One holder of a large result is down while the worker compacts, and the third member has no room for a copy. The worker is then
switched off, and the other holder loses its disk before the first is back.

The last copy's list of readers is older than the other members' logs, so they cannot tell it from a deleted result, and do not copy it.
Its holder keeps the earlier part of its log, and counts the result as short. So the all-clear is rightly withheld, but until the worker
runs. The simulator's `a_last_copy_that_missed_a_compaction_holds_back_the_all_clear` shows that.

It would not do for the others to take the holder's word. They would not serve their own copies, for the same reason.
