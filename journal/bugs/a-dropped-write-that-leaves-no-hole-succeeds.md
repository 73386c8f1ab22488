# A job succeeded with zeros after a dropped write that left no hole

**Found by** a model that read the open bugs against the code.

**How it showed.** A thin disk dropped a short job's write, and another program took that file's error. The job succeeded with 2,688,895 zeros
if it had copied and deleted the file, or if the write was dropped only after its end. One that printed from a scratch file succeeded too.
On overlayfs even a reagent did, with no other program involved.

**Cause.** The disk was asked only about reagents, long jobs and jobs with holes, and an overlay passes no such question on.

**Fix.** [The disk is asked after every job that has had files](../dropped-writes.md#asking-after-every-job). A worker does not start where it cannot be.

**Tests.** `a-dropped-write-that-leaves-no-hole-succeeds.py` and `a-reagent-on-overlayfs-succeeds-with-zeros.py`, in `testing/regressions/runner`.
