# Forgotten mirrors serve an outcome that a new epoch replaced (open)

**Found by** a model that checked the promises. It was known from [deposits](../deposits.md#not-covered).

**How it shows.** A job succeeds on mirrors A and B. The worker's disk is lost, A and B are forgotten, and the worker
that is recovered from C signs `interrupted`. Later the worker and C are off, and A and B start on their old disks. They
serve `succeeded`.

**Why the mirrors cannot mend it.** A and B have heard nothing since they stopped. To them this is the same as a restart
while C and the worker are merely off, in which they must serve. No rule of theirs tells the two apart.

**So no fix keeps both promises.** A home that has seen nothing cannot tell either. Only the recovered worker could avoid
it, by signing no outcome for a job that may have ended. But if A and B are really gone, as their host declared, that job
would never end, and every accepted job must. A reviewer upheld this argument.

**Test.** `testing/regressions/promises/forgotten-mirrors-serve-a-replaced-outcome.py` shows it.
