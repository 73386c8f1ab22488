# A node on loopback admits anybody through a tunnel

**Found by** the developers, and reproduced on real processes by a model.

**How it shows.** A node with neither a token nor `--open` welcomed a stranger who came through a plain TCP tunnel.

**Cause.** Until its first token, a node admits whatever looks local, and a tunnel to a loopback address does.

**Open, since a node cannot tell.** `ssh -R` is a local process of the operator's account that connects to loopback, and the
stranger chooses every byte that it sends. So does the operator's own client. Refusing both means a token or `--open` on
loopback too, which breaks the first example of the released manual. Admission lets a stranger use the node's queues and
room, but gives no power over any job.

**Tests,** in `testing/regressions/`, which are expected to fail:

- `relay/loopback-node-admits-anybody-through-a-tunnel.py`
