# Losing one of two mirrors voided the queue

**Found by** a model that tested the core.

**How it showed.** One of two members got an empty disk while the worker was off. At its start, the worker began a new
epoch, and its queued jobs ended `interrupted` with their keys spent.

**Cause.** One of two is no majority. But every commit had needed it.

**Fix.** If the survivors meet every majority, and the search finds nothing later, the worker wins a term from all of
them and keeps its epoch. It then replaces the lost by an ordinary change. Founding a new set at once was tried first,
but two copies could then each commit without the survivor.

**Cost.** A running worker must not leave out a survivor that could vouch for another copy. So with one of two lost and
the other silent, it waits for that one, or for the word that it is gone.

**Tests.** `one_of_two_members_vouches_for_the_log` and `a_leader_does_not_leave_out…` in
`crates/journal/tests/journal/moves.rs`; `testing/regressions/core/one-of-two-mirrors-lost-voids-the-queue.py`.
