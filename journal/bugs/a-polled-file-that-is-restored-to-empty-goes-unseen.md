# A polled file that is restored to empty goes unseen

**Open.** Found by a model that tested the fixes to the runner and clocks.

**How it shows.** A job with over 1,024 folders succeeds with a line missing, after a file was put back to its empty version.

**Cause.** A shorter length is a polled file's only sign, and `History::handle_state` leaves out 0, which any truncation shows for a moment.

**Towards a fix.** Count 0 once it has lasted for two looks. Nothing was built, for lack of time.

**Test.** `testing/regressions/runner/a-polled-file-that-is-restored-to-empty-goes-unseen.py` is expected to fail.
