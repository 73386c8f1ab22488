# 64 steps that lack room hold up a small one

**Found by** a model that reviewed the fixes to room and storing.

**How it shows.** Behind 64 steps whose sources do not fit the disk, the same user's step of the same task and source
worker waits on an idle worker. Nothing is lost, and cancelling one of them lets it run.

**Cause.** Only the first 64 of a line have a turn. [Those that lack room](steps-that-cannot-fit-hold-up-a-small-one.md) keep theirs.

**Fix.** A step that needs more than the whole disk gives up its turn, its outcomes and its listings. Each recheck only compares its
size with the disk's, and it joins the line again if the owner enlarges that.

**Limit.** Steps that fit the disk, but not what is free, keep their turns. Otherwise a whole sheet would get turns on a full disk,
and start out of order.

**Test.** `testing/regressions/core/64-steps-that-cannot-fit-hold-up-a-small-one.py`.
