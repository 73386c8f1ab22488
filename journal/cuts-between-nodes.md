# A cut between two nodes

**Problem.** With the network cut between two of three nodes, a client on one could not reach a worker on the other, nor
that worker one of its mirrors. Each node still answered pings, so nobody moved to the third.

**Options.** The last was built, so there are no figures to compare. The first was
[added later](bugs/parties-on-two-sides-of-a-cut-stay-apart.md), for parties that cannot move.

| Option | For | Against |
|---|---|---|
| A second hop through the third node | Helps parties that know only one URL. | Offers, pauses and confirmations must all be passed on, and need a rule against loops. The third node carries the traffic anyway. |
| A trunk tunnelled through the third node | The router would not change. | Nodes become proxies for each other, and something must decide when to return to the direct path. |
| Parties move | One number in each beat. Links already follow `draining`, released ones too. One hop stays the limit. | Two parties that know only their own sides stay apart. The third node takes every connection, and keeps them afterwards. |

**Who moves.** Both sides of the cut do, since a worker that stayed would lack a mirror. Comparing counts of reached nodes
always leaves the best connected in place, so parties cannot chase each other round. A node that is cut off from all has
nobody to compare with, and cannot tell that from the others' deaths. It asks its parties to look, but stays ready.

**What looking costs.** A link whose node was draining dialled every URL each 1 to 2 s, for as long as that lasted. On the
last survivor of a cluster that would be a handshake from every party at that rate. So a node that is no better is now left
alone for up to 30 s.

**A mistake.** The news was first sent to every connection, trunks too. Across a one-way cut that made the deaf node look
alive again, and the other side had not moved after 2.2 s. The test in virtual time caught it.
