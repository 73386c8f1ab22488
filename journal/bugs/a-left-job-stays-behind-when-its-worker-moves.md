# A left job stays behind when its worker moves

**Found by** a model that tested results.

**How it showed.** A worker that had no room for a left job yet moved to its lab's own mirrors. The job stayed on retired mirrors, which
nobody counted, and was lost with their disks.

**Cause.** A lab's mirrors copy nothing from the relay's, and a mirror dropped its log at the worker's word, although it still had left
items.

**Fix.** Such a move waits until no member has a left item, and `worker status` says so. A mirror retires only by [one test of enough
copies](../enough-copies.md), which covers left items.

**Test.** `testing/regressions/results/a-left-job-stays-behind-when-its-worker-moves.py`, and the simulator's
`a_former_member_is_retired_only_once_it_has_seen_the_copies_itself`.

**Cost.** An interrupted `submit --leave` puts the move off until its request expires.
