# A merge kept deleted results on their mirrors

**Found by** a model, with the simulator's first seed after pools and segments were merged. No release had it.

**How it showed, and its cause.** No deleted or expired blob left its mirrors. `Replicator::forget` stopped tracking a blob, and then called `survey` to
ask the mirrors about it, which is the order to drop it. The other branch had made `survey` pass over blobs that are not tracked. The two changes had no conflict.

**Fix.** `forget` asks the mirrors itself.

**Test.** The simulator's `a_holder_that_leaves_before_it_hears_of_a_deletion_still_drops_it`, and four other stories.
