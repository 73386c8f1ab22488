# A starting worker said that no copy was missing

**Found by** the outside check, in its scene `reclaimed`.

**How it showed.** A worker came back to mirrors that had been reclaimed. Its status showed `short_of_copies: 0`, so
its disk was removed, and with it the only copy of a large result. Every traced failure had acted on a status whose
state was `starting`.

**Cause.** Until it has replayed its journal, a worker knows of no result, and it counted those that it knew. The
metric said the same.

**Fix.** It reports 1 until it serves. A null would read as "none" to a script that tests the field.

**Cost.** A worker that cannot start gives no go-ahead for a disk, even if it has no large result.

**Test.** `a_worker_that_starts_after_a_reclaim_is_short_of_copies_until_it_has_sent_them`.
