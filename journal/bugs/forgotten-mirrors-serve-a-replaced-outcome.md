# Forgotten mirrors serve an outcome that a new epoch replaced (open)

**Found by** a model that checked the promises. It was known from [deposits](../deposits.md#not-covered).

**How it shows.** A job succeeds on mirrors A and B. The worker's disk is lost, A and B are forgotten, and the worker
that is recovered from C signs `interrupted`. Later the worker and C are off, and A and B start on their old disks. They
serve `succeeded`.

**Why the mirrors cannot mend it.** A and B have heard nothing since they stopped. To them this is the same as a restart
while C and the worker are merely off, in which they must serve. No rule of theirs tells the two apart.

**What is left to try.** The recovered worker could sign no outcome at all for a job that may have ended. Such a job
would then never end for its user, and `interrupted` in a new epoch is what the manual promises. That was not changed.

**Test.** `testing/regressions/promises/forgotten-mirrors-serve-a-replaced-outcome.py` shows it.
