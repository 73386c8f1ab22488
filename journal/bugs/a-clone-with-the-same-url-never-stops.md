# A cloned node that keeps the original's `--advertise` is never found out: both run with one mirror's key, and the all-clear is given

**Open.** Found by a model that tested the real programs. `testing/regressions/hosting/a-clone-with-the-same-url-never-stops.py` shows it.

**What a host does.** Boots a clone of a node's machine. It has the same folder and the same `relay.env`, and so the same `--advertise`.
That URL still leads to the original alone.

**What they see.** Neither stops, and no message names a twin. Each takes the other's place at the remaining nodes, which lose their links
some 600 times in 30 s. Jobs still ran in a trial. `relay status` on another node gives the all-clear in 3 to 17 of 20 asks.

**How often.** 3 of 3. The control, whose clone has a URL of its own, passes 2 of 2.

**Cause.** A node learns of a twin only from that twin's own gossip (`Cluster::handle_nodes` fills `elders`, in crates/relay/src/router/cluster/mod.rs).
Two nodes of one name never link, since `Peers::ensure` skips the node's own URL. A third node takes each dial for a restart of the same node
(`Cluster::stale_links`), closes the other's links, and routes the mirror's calls to whichever came last. So either store can confirm a commit
or a left job in that mirror's name, and neither doubts itself.

**The same mistake elsewhere.** A lab's own mirror does find such a clone, by calling its own address (`Twins`). A node's mirror has `twins: None`.

**Lead.** A node that sees one URL go back to an earlier `Member::node` should refuse the one with the later `started_ms`, with a reason on which that one calls `note_twin`.
