# A rebuilt worker believes a mirror that went back

**Found by** a model that read the election's rules, and then showed it on the real programs.

**How it showed.** Two of three mirrors committed a reagent. One went back to a snapshot unseen, and the other was down while the worker was
rebuilt. The two that answered were a majority, so the key ran again.

**Cause.** A majority is enough only while no voter has forgotten anything, or while the worker's own disk would expose one that has. A new,
damaged or restored disk exposes nothing.

**Fix.** There are three rules.

1. A disk that is known to have gone back needs the vote of every member that is not lost, until it has committed again. At first the need
   lasted as long as any adopted job, so a worker that was rebuilt during a run waited again at its next start.
2. A member that was silent at a start, and returns without the log, no longer rules out another copy. The log then has a gap.
3. A set that is founded after a lost quorum commits nothing until every mirror that has shown a copy knows of it. The lost members may have
   decided on those mirrors, which could otherwise elect an old disk. [The model of roots](../handover-model.md#roots) had this trace.

Holding only keyed jobs, and letting the worker start, was tried first. It stops the second run, but the new term then overwrites the silent
mirror's later entries.

**Cost.** A rebuilt or restored worker waits while one of its nodes is down, or one mirror lies, until that is back or is declared dead. An
intact worker waits no more than before.

**What is left.** A backup from the present term, on a machine that has rebooted, looks like a power cut, so it is not known to have gone back. A running
worker that has lost its quorum tells only the mirrors that answer.

**Tests.** `a_new_or_old_disk_hears_every_member`, `a_node_that_returns_without_the_log_rules_out_no_clone`,
`every_mirror_with_a_copy_learns_of_a_new_root_before_it_commits`, and [a script](../../testing/regressions/core/one-old-mirror-of-three-lets-a-recovered-worker-run-a-key-twice.py).
