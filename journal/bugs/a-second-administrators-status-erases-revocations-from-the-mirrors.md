# A second administrator's `fleet status` erased revocations from the mirrors

**Found by** a model that tested access.

**How it showed.** Bob had missed 150 entries, and ran `fleet status` with the coordinator off. A removed administrator then got a
worker's key, and ruled it.

**Cause.** `read_bulletins` ignored that a bulletin's entries did not join on to the log, and `next_put` replaced every bulletin
that had been read.

**Fix.** Such a bulletin is not replaced, and its reader asks the other workers for the gap. See [the
design](../people-and-their-keys.md).

**Test.** `testing/regressions/access/a-second-administrators-status-erases-revocations-from-the-mirrors.py`, and the story
`an_administrator_who_is_far_behind_replaces_no_bulletin_until_he_has_caught_up`.

**Cost.** The mirrors hold two bulletins meanwhile.
