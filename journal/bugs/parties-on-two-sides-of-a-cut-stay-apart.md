# Parties that know only their own side of a cut stay apart

**Found by** the developers, and reproduced on real processes by a model.

**How it shows.** Two of three nodes lost the line between them. A worker that knew only one and a user who knew only
the other did not meet in 55 s, although the third node reached both.

**Cause.** A datagram crosses [one link between nodes at most](../cuts-between-nodes.md), and parties dial only the URLs
that they were given.

**Open. A lead.** Allow a second hop while a link is down.

**Tests,** in `testing/regressions/`, which are expected to fail:

- `relay/parties-that-know-one-side-of-a-cut-stay-apart.py`
