# Leaving a broken upload needs its room twice

**Open.** Found by a model that reviewed an earlier fix.

**How it showed.** A repeat with `--leave` added fails on a home that had room for the input once.

**Cause.** Probably that its longer lifetime takes a new request, and sealed inputs are deleted with the one request that owns them.

**Towards a fix.** Two requests would have to share one file. That was not tried.

**Test.** `testing/regressions/client/leaving-a-broken-upload-needs-its-room-twice.py`.
