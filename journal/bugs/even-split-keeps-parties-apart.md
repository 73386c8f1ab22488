# A split of the nodes keeps parties apart

**Found by** a model that tested the relay.

**How it showed.** Four nodes split in halves, and 11 of 16 jobs stood. When two of five nodes were cut off, a worker with two
mirrors there was [sent to the other side](worker-is-sent-away-from-its-quorum.md), and stood.

**Cause.** A link had one connection, so every remedy was a choice of side. No side is right for a worker whose clients are on
one and whose quorum is on the other.

**What was tried.** A tie-break, in which one half sends its parties away, left 6 of 16 jobs standing, against 9 without it.
The [detour](parties-on-two-sides-of-a-cut-stay-apart.md) cannot help, since no node reaches both halves. It stays, for parties that
can dial only one node.

**Fix.** A link opens a second connection for the recipients that its node has no way to, and its owner knows nothing of that.
Nobody can tell a cut from dead nodes without dialling, so the cost of a false alarm is kept low. One missing node of three or
more raises none, a node waits for 5 to 45 s first, parties skip the URLs that it reaches, and a fruitless search is repeated
five times in the first hour. Behind a load balancer, each such search does cost a few handshakes.

**Tests.** `crates/link/src/crossing.rs`, `crates/relay/tests/router/cuts.rs`, and in `testing/regressions/relay/`,
`even-split-keeps-parties-apart.py` and `large-files-do-not-cross-a-split.py`. The simulator does not run the second connection.
