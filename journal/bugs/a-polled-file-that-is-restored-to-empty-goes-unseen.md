# A polled file that is restored to empty went unseen

**Found by** a model that tested the fixes to the runner and clocks.

**How it showed.** A job with over 1,024 folders succeeded with a line missing, after a file was put back to its empty version.

**Cause.** A shorter length is a polled file's only sign, and `History::handle_state` left out 0, which any truncation shows for a moment.

**Fix.** An empty file counts, unless its time is no earlier than that of a dated version with bytes. A truncation leaves the file's time for that moment, so that is how
it looks. Waiting for a second look would miss a file that the task soon writes to again.

**Test.** `testing/regressions/runner/a-polled-file-that-is-restored-to-empty-goes-unseen.py`.
