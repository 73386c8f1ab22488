# Forgotten mirrors serve an outcome that a new epoch replaced

**Found by** a model that checked the promises. It was known from [deposits](../deposits.md#not-covered). Release 0.4.0 has it.

**How it shows.** A job succeeds on mirrors A and B. The worker's disk is lost, A and B are forgotten, and the worker
that is recovered from C signs `interrupted`. Later A and B start on their old disks, and serve `succeeded`.

**Cause.** A and B are a majority, and have heard nothing since they stopped. While C is off, no rule of theirs can tell this from
an ordinary restart. That was once taken for proof that no fix exists, but it only means that they must wait in both cases.

**Fix.** A node that starts serves no deposit until it has the rules of every other node, or of one that has had them. It serves none
either if those rules forget it. A worker that appends to the mirror lifts both for its own log.

**Cost.** If one node is down and all the others restart together, outcomes of workers that are off wait until it returns or is
forgotten, as they already did after reboots. Restarts in turn cost nothing.

**Not covered.** Nodes that were only cut off or frozen while they were forgotten go on serving until they hear of it. So do a lab's own
mirrors that were declared dead.

**Tests.** `testing/regressions/promises/forgotten-mirrors-serve-a-replaced-outcome.py`, and the simulator's `scripted/forgotten.rs`.

**Still open.** The scripts `frozen-nodes…`, `dead-own-mirrors…` and `cut-off-nodes…` beside that one show each way.
[This patch](forgotten-mirrors-serve-a-replaced-outcome.patch) mends the first two, and marks outcomes that are signed after a gap. With it, a mirror
that has restarted, logged in or thawed needs the word of every member, or of one that has stayed. Nodes that run on behind a cut see
exactly what they see when C is down, so no such rule helps them.

The patch is not applied yet. Its first version shifted the simulator's dice, and `a_result_is_not_sent_again…` counted 40 pieces against its 32.
It passes now only because the patch waits 250 ms after a login. Without the mechanism, 3 of 240 set-ups exceed that limit too.
