# A node that is cut off from all others stays ready (a limit)

**Found by** a model that tested the relay.

**How it shows.** Its `/readyz` answers 200, so a balancer keeps it.

**Cause.** A minority stays ready on purpose, so that the last node alive still serves.

**Why no answer is right.** A node that hears nobody cannot tell a cut from the other nodes' deaths. With 503, a
balancer would drop the last survivor, through which labs with their own mirrors still work. With 200, parties that land on
a cut-off node are asked to move and dial again, which fails only behind a balancer that always picks the same node. So the
smaller harm stays, and a host with such a balancer can use `/readyz/quorum`.

**Test.** `testing/regressions/relay/node-cut-off-from-all-stays-ready.py` checks both.
