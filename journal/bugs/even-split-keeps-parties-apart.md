# An even split of the nodes keeps parties apart (open)

**Found by** a model that tested the relay.

**How it shows.** Four nodes split in halves, and 11 of 16 jobs stood.

**Cause.** Neither half is a minority, so nobody is asked to move.

**Open.** No fix has been tried. A party should prefer a node that reaches its own mirrors or worker. A tie-break would
send workers away from their quorums.

**Test.** `testing/regressions/relay/even-split-keeps-parties-apart.py`, which is expected to fail.
