# A deleted result stays on a retired mirror

**Found by** a model that tested the known bugs.

**How it showed.** A node was down for a move and a deletion. The restarted worker retired it, and the sealed result stayed on its disk.

**Cause.** Orders to drop a blob live in the worker's memory, and retiring dropped only the log.

**Fix.** A mirror obeys the order to retire only by [one test of enough copies](../enough-copies.md), and then drops its items, blobs and
log together.

**Test.** `testing/regressions/known/a-deleted-result-stays-on-a-retired-mirror.py`.
