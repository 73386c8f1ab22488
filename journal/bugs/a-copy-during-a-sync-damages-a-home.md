# A copy during a sync damages a home

**Found by** a model that repeated the regression scripts under load. `copying-tools-under-load-lose-no-job` failed once in about six runs.

**How it showed.** While `cp -rup` synchronised two homes, both began to answer every command with `damaged_outbox`, and went on doing so. The damage
began at the very length in the segment's name. The manual warns against such a `cp` beside a running client.

**Cause.** `cp` wrote an older copy over the segment while a client was syncing a request. The client noticed, and undid its append. But the header
that it then wrote promised every record before the append, even unsynced ones that `cp` had cut off. We inferred this from the error, and the test below gives the same error.

**Fix.** An append that is undone leaves the synced length that the header had before.

**What remains.** A copy that lands between the last check and the rename still cuts the segment short, so the manual's warning stays.

**Test.** `a_copy_written_in_place_during_a_sync_leaves_no_damage`, in the outbox's unit tests. It failed before the fix.
