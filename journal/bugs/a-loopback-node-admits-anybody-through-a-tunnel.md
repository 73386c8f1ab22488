# A node on loopback admits anybody through a tunnel

**Found by** the developers, and reproduced on real processes by a model.

**How it shows.** A node with neither a token nor `--open` welcomed a stranger who came through a plain TCP tunnel.

**Cause.** Until its first token, a node admits whatever looks local, and a tunnel to a loopback address does.

**Open. A lead.** Require a token or `--open` on loopback too. That would break the first example of the manual as it
was released.

**Tests,** in `testing/regressions/`, which are expected to fail:

- `relay/loopback-node-admits-anybody-through-a-tunnel.py`
