# A node that missed a move withholds the all-clear

**Found by** a model that tested the operator's tools.

**How it showed.** A node was down while a lab moved to its own mirrors. It returned with the input of a job that had since run, and neither
the all-clear nor its drain ever came.

**Cause.** A used input has no tombstone, so it counted as short, and a lab's mirrors copy nothing from the relay's.

**Fix.** Once the relay's other former members have all retired, the last counts none of the worker's blobs. Each live one was also on one
of those, which retired only after finding it on a quorum. Left items and their inputs still count.

**Test.** `testing/regressions/operator/a-node-that-missed-a-move-withholds-the-all-clear.py`.

**Cost.** If another former member has lost its disk as well, the stray counts until the worker next lists its mirrors' blobs.
