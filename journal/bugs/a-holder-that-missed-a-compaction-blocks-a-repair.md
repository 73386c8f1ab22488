# A holder that missed a compaction blocks a repair

**Found by** a model that tested results.

**How it showed.** A new disk never got an uncollected result, and the all-clear did not return.

**Cause.** Each member judged the age of a copy's list of readers by its own log. So the others left the repair to a holder that saw no need
for it.

**Fix.** After three rounds in which nothing changed, every member that lacks a blob takes it. A holder with an outdated list also takes the
newer one.

**Test.** `testing/regressions/results/a-holder-that-missed-a-compaction-blocks-a-repair.py`.
