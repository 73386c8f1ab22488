# A job that was accepted just after a start had its inputs deleted

**Found by** a model that tested the core.

**How it showed.** A worker's disk was slow to list `blobs`, and meanwhile the worker accepted a left job with an input.
Once another job waited for room, that input was deleted everywhere, and its job failed with its key spent.

**Cause.** The sweep took every upload that was not live at the start for an abandoned one.

**Fix.** It leaves alone any blob that this run already has in hand, as it did for results.

**Test.** `testing/regressions/core/slow-listing-deletes-an-accepted-jobs-inputs.py`.
