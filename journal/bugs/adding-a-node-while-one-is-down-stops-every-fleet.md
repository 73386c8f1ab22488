# Adding a node while one of three is down stops every fleet's revocations, and all jobs on its workers that restart

Found by a model that tested the real programs. `testing/regressions/absence/adding-a-node-while-one-is-down-stops-every-fleet.py` shows it.

**What a host does.** One node is down, and everything still works. The host adds a fourth to get the spare capacity back: "start it on an
empty folder with a `--peer`". The guide asks for the all-clear only before a disk is taken away, and forbids forgetting a node that may return.

**What they see.** A fleet's worker that starts from then on accepts jobs and runs none, reagents or not: "waiting for the fleet's roster,
from most of the relay's mirrors". Its coordinator is on. `fleet revoke` and `fleet invite` fail after 30 s, and change nothing. The new
node says "in service", and `relay status` advises `relay vouch`, which exits with 0 there and does not help. In one more run, the
person who was to be revoked then ran a reagent on a worker that had stayed on. Stopping and forgetting the new node ended it.

**How often.** 3 of 3. The control, which adds no node, passes 2 of 2. 0.4.0 fails too.

**Cause.** The registers need a majority of the *listed* mirrors, and the newcomer is listed at once, so that becomes three of four. It gets
its vote only once it has read every other node (`Peers::are_all_read`, crates/mirror/src/registers/peers.rs). That rule is for
a node that has lost a disk and may have forgotten a value. This one never had any. So two votes are left.

**The same mistake elsewhere.** `a-dark-zone-stops-a-fleets-starts-and-revocations` has the same symptoms, but needs half of the nodes down.

**Fix.** A new node that makes their number even votes once it has read most of the others, if those have votes and saw it join. Only
such a node raises the quorum, and those that it has read meet every quorum of the old list and of the new one.

The first lead gave that rule to every new node. `testing/model/tests/growth.rs` refutes it: after two additions, a write by the absent
node's list can miss a quorum of the new one. Leaving the node out of the count would have changed every party.

The model also refuted the old rule. A node that has yet to be read can count a write by its stale list, on nodes that have been read already.
So with over three nodes, a new disk that has read them all now does so again, which costs a round trip.

**What is left.** Nodes of ddc48bfc do not report a join. The new node then waits for all, as before. So do two that are added at once.
At first the nodes remembered a join only while they ran, and [they now save it](../one-node-down.md#a-new-node).

**Test.** The script, that model, and the mirror's `one_new_node_votes_while_another_is_down_but_not_a_second_or_a_new_disk`.
