# A worker could not start on a full XFS disk

**Found by** a model that tested the operator's tools.

**How it showed.** Each start failed to make `admin.sock`, so nobody could free any room.

**Cause.** XFS refuses new names while it still shows free blocks, so the ballast stayed. And the socket was required.

**Fix.** On XFS a refused name releases ballast, and one more file is held back for the socket. A worker that still cannot make it serves its users, and tries again.

**Cost.** 1 MiB on XFS.

**Test.** `testing/regressions/runner/a-worker-cannot-start-on-a-full-xfs-disk.py`.
