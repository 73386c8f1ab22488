# Downloads stay on a node with a slow network (open)

**Found by** a model that tested the relay.

**How it shows.** With one node at 10 Mbit/s, a quarter of the downloads took over 30 s in place of 3.

**Cause.** A node counts as slow only while a peer's queue to it is long, and transfers keep that short.

**Open.** No fix has been tried. Delay could count too, but in a flood every link has some, and moving parties then adds
to the load. The script sometimes passes by chance.

**Test.** `testing/regressions/relay/parties-stay-on-a-slow-node.py`, which is expected to fail.
