# Leaving a broken upload needed its room twice

**Found by** a model that reviewed an earlier fix.

**How it showed.** A repeat with `--leave` added failed on a home that had room for the input once.

**Cause.** Its longer lifetime takes a new request, and each request owned a sealed copy.

**Fix.** Requests [share each segment's file](../inputs.md#one-spool-for-all-requests), which goes with the last of them.

**Test.** `testing/regressions/client/leaving-a-broken-upload-needs-its-room-twice.py`.
