# Downloads stay on a node with a slow network

**Found by** a model that tested the relay.

**How it shows.** With one node at 10 Mbit/s, a quarter of the downloads took over 30 s in place of 3.

**Cause.** A node counts as slow only while a peer's queue to it is long, and transfers keep that short.

**Fix.** The party judges, since only it sees the whole path. A download of under 4 MB/s moves to another node after 3 s, then
after 15 s, a minute and so on, or at once if the move has made it four times slower. It does not leave a node that says it is busy.
A thin line thus moves five times in an hour for nothing, and loses what was on its way each time. A worker's uploads do not move.

In one run each, 10 MB at 3 Mbit/s then took 28.9 s in place of 27.3, and 60 MB at 20 Mbit/s took 26.2 s in place of 25.9.

**Rejected on paper.** A node could count delay, but in a flood every link has some, and with one holder sending it cannot tell
which end is slow. Trying a second connection beside the first would reorder pieces, which a transfer takes for losses.

**Test.** `testing/regressions/relay/parties-stay-on-a-slow-node.py`.
