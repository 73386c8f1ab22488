# Losing one of two mirrors after a reboot voided the queue

**Found by** a model that reviewed the fixes to the journal. 0.3.0 and 0.4.0 have it.

**How it showed.** While a worker was off, one of its two mirrors was lost and the other rebooted. The worker began a new
epoch, and its queued jobs ended `interrupted` with their keys spent.

**Cause.** [The survivor vouches for the log](losing-one-of-two-mirrors-voided-the-queue.md) only if it can show that its
store is current, and after a reboot it cannot. A copy of the worker may have run the queue, and the survivor may then have gone
back to a snapshot. The worker sees the same in both cases.

**Fix.** The epoch still changes, but the manifest names the one that it `follows` if only a reboot speaks against the survivor. That
epoch's queue is kept, and the pause of the gap holds all of it until the owner resumes by the pause's ID. A job that ends before
then is `interrupted`, and never signed as unstarted.

**Tried.** Keeping the epoch, and pausing only reagents. The unit test below then committed one entry twice in one epoch, so a
job without a key could run twice.

**Not chosen.**

- Suspending the queue for its users to release. A repeated command releases a job, and only the owner knows of a restore.
- Keeping the queue after any new epoch. With most mirrors lost or known to be old, the log has no witness at all.
- Refusing a set of two. Three become two when a node is forgotten, so the case would stay.

**Tests.** `testing/regressions/core/one-of-two-mirrors-lost-still-voids-the-queue-after-a-reboot.py`, and the mutants
`last-epochs-queue-starts-unasked` and `last-epochs-job-is-signed-as-unstarted`. `one_of_two_members_does_not_vouch_after_a_reboot` in
`crates/journal/tests/journal/moves.rs` has the copy and the snapshot.
