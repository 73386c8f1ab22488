# A drain drops the last sound copy

**Found by** the developers, in the code. The simulator reproduces it.

**How it showed.** The copies that stayed had rotted unseen. The draining node counted them, and deleted its own.

**Cause.** A former member's survey took the members' lists from their memory.

**Fix.** Its survey has each member read that worker's data from the disk, once for each set. Whatever is unread counts as short, and
damage is mended from the former member. A member of an earlier release reads nothing, and counts as before.

**Cost.** A drain, or a move for balance, lasts until the members have read all the data of the workers that move.

**Test.** The simulator's `a_drain_counts_only_copies_that_have_been_read`.
