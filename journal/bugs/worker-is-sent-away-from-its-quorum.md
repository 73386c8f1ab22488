# A cut sends a worker away from its quorum (open)

**Found by** a model that tested the relay.

**How it shows.** Two of five nodes were cut off. A worker with two mirrors there moved to the other side, and stood.

**Cause.** A link judges a node only by how many nodes it reaches.

**Open.** No fix has been tried. The lead is that of [an even split](even-split-keeps-parties-apart.md).

**Test.** `testing/regressions/relay/worker-is-sent-away-from-its-quorum.py`, which is expected to fail.
