# A rebuilt node takes in its restored `rules/policy`, but silently overwrites the `usage` that was restored with it

**Open.** Found by a model that tested the real programs. `testing/regressions/operator/a-restored-usage-file-is-shown-and-then-overwritten.py` shows it.

**What a user does.** A node's disk is gone. The host starts it empty, and puts back both files.

**What they see.** The tokens work again, and `relay usage` shows the restored 20 MB. A few seconds later it shows 0. The figures are then only in the backup, until the next one replaces it.

**How often.** 4 of 4. With the node stopped for the restore (the control), 0 of 2.

**The cause.** `Node::start` reads `usage` once, and `SavedUsage::save` in crates/relay/src/node/usage.rs replaces the file without looking at it. The policy is watched and merged.

**The same mistake elsewhere.** By the code, a `usage` that cannot be read at a start, such as a private file that root has restored, is overwritten too, after one line in the log.

**A lead for the fix.** Notice a file that the node did not write, and take the larger of each counter. Set an unreadable one aside. At least, say in the guide to restore it before the start.
