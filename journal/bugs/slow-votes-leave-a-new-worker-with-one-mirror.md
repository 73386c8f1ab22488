# Two slow votes left a new worker with one mirror

**Found by** the test of `sealrun demo`, which hung once on a busy machine.

**How it showed.** A new worker on three healthy nodes began with one member. It ran a job before it had grown to three, that
node was killed, and the next start waited for it.

**Cause.** The founders are chosen afresh on every pass. A probe needs no sync and a vote does, so two mirrors with busy disks
missed the timeout that their probes had set. They counted as silent, and a set of one needed only the vote that had come.

**Fix.** A mirror that has answered within 5 s counts towards a set of three.

**Test.** `two_slow_votes_do_not_leave_a_new_worker_with_one_mirror` in the journal's tests.
