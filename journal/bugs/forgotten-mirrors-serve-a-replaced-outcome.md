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

**Frozen nodes, and a lab's own mirrors.** Neither passes through a node's start. So a mirror that has restarted, logged in or thawed
also needs the word of every member, or of one that has stayed. The first version sought that word 250 ms after a login. The outside check
restarted two nodes and killed the third in less, and the two then served nothing. A mirror now asks at once, and again when a member first asks it.

**Tests.** `testing/regressions/promises/*-serve-a-replaced-outcome.py`, and the simulator's `scripted/forgotten.rs`.

**Nodes behind a cut** see exactly what they see when C is down, so no such rule helps them. [The worker now signs no second outcome](../outcomes-after-a-gap.md).
