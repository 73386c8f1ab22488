# A drain succeeds while the node has the only small results

**Found by** a model that tested the core.

**How it showed.** A host drained both holders of a worker on a slow line. Both drains succeeded at once, although the witness that stayed
had few of the results.

**Cause.** A former member's survey compared only blobs and left items, and the witness fetched nothing from former members.

**Fix.** A former member counts as short until a quorum has its log and every small result that it has, and members fetch those from it. See
[one test of enough copies](../enough-copies.md).

**Test.** `testing/regressions/core/drain-succeeds-while-the-node-has-the-only-small-results.py`, and the simulator's
`a_former_member_is_retired_only_once_it_has_seen_the_copies_itself`.
