# A drain waits for results that the node never had

**Found by** a model that tested the operator's tools.

**How it showed.** `relay drain --wait` did not end while a busy worker stored large results on the other nodes.

**Cause.** The former member's survey counted every blob that was not yet on a quorum, and a busy worker nearly always has one.

**Fix.** A mirror that is no member counts only the blobs, items and entries that it has itself.

**Test.** `testing/regressions/operator/a-drain-waits-for-results-that-the-node-never-had.py`.
