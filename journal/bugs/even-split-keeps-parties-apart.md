# An even split of the nodes keeps parties apart (open)

**Found by** a model that tested the relay.

**How it shows.** Four nodes split in halves, and 11 of 16 jobs stood.

**Cause.** Neither half is a minority, so nobody is asked to move.

**Open.** A tie-break was tried, in which the half without the first URL sends its parties away. It left 6 of 16 jobs
standing, against 9 in a run without it, and it sends workers away from their quorums. A
[detour](parties-on-two-sides-of-a-cut-stay-apart.md) cannot help, since no node reaches both halves.

A party should prefer a node that reaches its own mirrors or worker. That was not built. Links know nothing of either, and
a party cannot tell a cut from dead nodes without dialling, so thousands would dial whenever a node dies.

**Test.** `testing/regressions/relay/even-split-keeps-parties-apart.py`, which is expected to fail.
