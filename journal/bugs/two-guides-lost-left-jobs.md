# Two of our own procedures lost confirmed jobs

**Found by** a model that tested the operator's tools.

**Retiring a node.** The guide let the host stop a drained node once its workers had stopped moving, which a worker that is off
never does. Retiring the only node, or two of three in turn, lost a left job. The row now waits for the same go-ahead as
[a disk's replacement](a-left-job-is-lost-with-disks-replaced-in-turn.md). `relay forget` does not enforce that.
`testing/regressions/operator/retiring-nodes-by-the-guide-loses-a-left-job.py` follows the new row. By the old one it failed.

**Upgrading cloned nodes.** 0.3.0 used the clone that started last, and 0.4.0 keeps the one that starts first. The changelog had
the host empty the others, and so the only store. It now has that one started first, and deletes nothing. The tester's script
passes in that order. It needs a build of 0.3.0, and so is not among the regressions.
