# A rebuilt node that cannot join keeps its parties

**Found by** a model that tested hosting.

**How it showed.** Commands that dialled it hung, although they knew the other URLs.

**Cause.** It counted only peers that it had heard of, and so took itself for a cluster of one.

**Fix.** Until it has joined, it counts every `--peer`.

**Test.** `testing/regressions/hosting/a-rebuilt-node-that-cannot-join-keeps-its-parties.py`.
