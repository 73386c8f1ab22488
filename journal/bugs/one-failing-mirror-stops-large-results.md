# One mirror that could not create files stopped large results

**Found by** a model that tested results.

**How it showed.** A node with no descriptors went on answering. It was sent the same pieces for ever, and the third was
never tried.

**Cause.** The mirror left the blob out of its report, and so looked well.

**Fix.** A report names the blobs that failed. The worker passes that mirror over, but does not take it to hold nothing.

**Cost.** A new field in reports. If most mirrors fail so, the worker says that they have no room.

**Tests.** `a_mirror_that_cannot_store_a_blob_is_passed_over`, and
`testing/regressions/results/one-failing-mirror-stops-large-results.py`.
