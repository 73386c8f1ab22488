# Losing one of two mirrors after a reboot voids the queue

**Open.** **Found by** a model that reviewed the fixes to the journal. 0.3.0 has it too.

**How it shows.** While a worker is off, one of its two mirrors is lost and the other reboots. The worker begins a new
epoch, and its queued jobs end `interrupted` with their keys spent.

**Cause.** [The survivor vouches for the log](losing-one-of-two-mirrors-voided-the-queue.md) only if it can show that its
store is current, and after a reboot it cannot.

**Why it stays.** The worker could believe the survivor if its own memo is current. But suppose that a copy of the worker
ran the queue meanwhile, and that the survivor went back to a snapshot as it rebooted. The worker sees the same messages
and the same memo, and would run the queue again. And a power cut, the likeliest cause, blanks its memo too. With three
mirrors, the loss of one voids nothing.

**Tried.** Keeping the epoch, and pausing reagents for the owner, saved the script's queue. But the unit test below then committed
one entry twice in one epoch, so a job without a key could run twice. That is worse than an honest `interrupted`, and was undone.

**Tests.** `testing/regressions/core/one-of-two-mirrors-lost-still-voids-the-queue-after-a-reboot.py` is expected to fail.
`one_of_two_members_does_not_vouch_after_a_reboot` in `crates/journal/tests/journal/moves.rs` has the copy and the snapshot.
