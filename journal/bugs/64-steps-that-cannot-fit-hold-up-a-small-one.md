# 64 steps that lack room hold up a small one

**Found by** a model that reviewed the fixes to room and storing.

**How it shows.** Behind 64 steps whose sources do not fit the disk, the same user's step of the same task and source
worker waits on an idle worker. Nothing is lost, and cancelling one of them lets it run.

**Cause.** Only the first 64 of a line have a turn. [Those that lack room](steps-that-cannot-fit-hold-up-a-small-one.md) keep theirs.

**Open.** The turns bound the outcomes in memory, the listings on disk, and the work of each recheck. If steps that lack room did
not count, a whole sheet would get turns on a full disk, and each recheck would take quadratic time. They would have to give
back what they hold, and wake by their size. That was not built.

**Test.** `testing/regressions/core/64-steps-that-cannot-fit-hold-up-a-small-one.py`, which is expected to fail.
