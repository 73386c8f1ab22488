# Nodes never join while the first name server is down

**Found by** a model that tested the relay.

**How it shows.** Each dial to a peer times out, and jobs stay `pending`.

**Cause.** The 5 s for a join include the lookup, which takes just over 5 s.

**Fix.** The 5 s begin once the socket is open. The dial has the 10 s that every other party's has.

**Test.** `testing/regressions/relay/nodes-never-join-while-a-name-server-is-down.py`.
