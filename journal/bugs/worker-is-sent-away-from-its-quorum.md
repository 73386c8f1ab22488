# A cut sends a worker away from its quorum (open)

**Found by** a model that tested the relay.

**How it shows.** Two of five nodes were cut off. A worker with two mirrors there moved to the other side, and stood.

**Cause.** A link judges a node only by how many nodes it reaches.

**Open.** No fix for this case was built. Neither the tie-break that was tried for [an even split](even-split-keeps-parties-apart.md)
nor the detour helps: the script failed with both. The worker's link to its mirrors would have to stay on their side, and
its link to clients go to the other, while its one bulk link needs both.

**Test.** `testing/regressions/relay/worker-is-sent-away-from-its-quorum.py`, which is expected to fail.
