# A node that is cut off from all others stays ready (open)

**Found by** a model that tested the relay.

**How it shows.** Its `/readyz` answers 200, so a balancer keeps it.

**Cause.** A minority stays ready on purpose, so that the last node alive still serves.

**Open.** No fix has been tried. Balancers need a second path that does fail.

**Test.** `testing/regressions/relay/node-cut-off-from-all-stays-ready.py`, which is expected to fail.
