# If one of three zones has half of the nodes and goes dark, a fleet's workers start no job after a restart, and nobody can be revoked

**Open.** Found by a model that tested the real programs. `testing/regressions/hosting/a-dark-zone-stops-a-fleets-starts-and-revocations.py` shows it.

**What a host does.** Runs four nodes in three zones (a, a, b, c). That is also the state of any three-zone cluster while a node is being
replaced, since the successor comes first. The guide says that "any one zone can go dark", and asks only that zones have about the same *room*. Zone a goes dark.

**What they see.** Every journal has its quorum, and the coordinator is on. But a fleet's worker that restarts accepts jobs and starts none,
not even those that use no reagent: "waiting for the fleet's roster, from most of the relay's mirrors". In 2 of 4 tries, a worker that had
not restarted stood in the same way. `fleet revoke` and `fleet invite` fail after 30 s with "the fleet's roster could not be read, and
nothing was changed". Where the worker did go on, the person who was to be revoked then ran a reagent.

**How often.** 3 of 3. The control, in which a zone of one node goes dark, passes 2 of 2.

**Cause.** Journals are placed by zone, but the registers need a majority of all listed *nodes*, whatever their zones
(`Peers::is_majority_read` in crates/mirror/src/registers/peers.rs, and the parties' reads, whose wait is in crates/worker/src/machine/gate/obstacle.rs). Two of four is none.

**The same mistake elsewhere.** From the code: `RuleCopies::are_a_majority` (token commands exit with 14), `Router::has_quorum` (`/readyz/quorum`
takes every survivor out of the balancer) and `Finder::has_heard_most` (`worker recover`) count nodes in the same way.

**Lead.** Use a majority of zones, each by a majority of its nodes. At the least, say in the guide and in `relay status` that no zone may have half of the nodes.
