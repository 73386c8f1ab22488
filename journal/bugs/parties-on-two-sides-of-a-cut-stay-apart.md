# Parties that know only their own side of a cut stay apart

**Found by** the developers, and reproduced on real processes by a model.

**How it shows.** Two of three nodes lost the line between them. A worker that knew only one and a user who knew only
the other did not meet in 55 s, although the third node reached both.

**Cause.** A datagram crossed [one link between nodes at most](../cuts-between-nodes.md), and parties dial only the URLs
that they were given.

**Fix.** A node that another has outreached for a peer link's allowed silence sends what it has no way for through that
one, which passes it on once or says that the service is absent. By then the parties that can move have moved. A node that
is merely down outreaches nobody, so its death causes no detours.

**Cost.** `Forward` has an optional origin, and nodes have an `Absent` frame. A datagram on a detour is not held for an
absent service, and the last node cannot pause its sender. The job still waits some 6 s after the cut.

**Tests.** `testing/regressions/relay/parties-that-know-one-side-of-a-cut-stay-apart.py`, and `crates/relay/tests/router/cuts.rs`.
