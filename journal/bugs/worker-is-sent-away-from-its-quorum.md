# A cut sends a worker away from its quorum

**Found by** a model that tested the relay.

**How it shows.** Two of five nodes were cut off. A worker with two mirrors there moved to the other side, and stood.

**Cause.** A link judges a node only by how many nodes it reaches.

**Fix.** That of [an even split](even-split-keeps-parties-apart.md): the worker still moves, and reaches its mirrors by a second connection.

**Test.** `testing/regressions/relay/worker-is-sent-away-from-its-quorum.py`.
