# Adding a node while one of three is down stops every fleet's revocations, and all jobs on its workers that restart

**Open.** Found by a model that tested the real programs. `testing/regressions/absence/adding-a-node-while-one-is-down-stops-every-fleet.py` shows it.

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

**Lead.** Leave a node with a new URL out of the count until it has its vote, or give it the vote once it has read a majority of the earlier nodes.
