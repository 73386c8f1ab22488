# Nodes never join while the first name server is down (open)

**Found by** a model that tested the relay.

**How it shows.** Each dial to a peer times out, and jobs stay `pending`.

**Cause.** The 5 s for a join include the lookup, which takes just over 5 s.

**Open.** No fix has been tried. A late lookup should serve the next dial.

**Test.** `testing/regressions/relay/nodes-never-join-while-a-name-server-is-down.py`, which is expected to fail.
