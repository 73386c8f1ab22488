# A disk that is replaced at the quota lets a waiting reagent start

**Found by** a model that tested the operator's tools.

**How it shows.** A reagent waits for room on the mirrors, and the host replaces a full disk. The reagent starts. Then its result,
or an older one, finds no second mirror until a result goes or the quota is raised. The worker's disk has both, and `short_of_copies` shows it.

**Cause.** The new mirror reports its whole quota. The copies that it is still owed are not subtracted.

**Tried.** Subtracting the bytes that are short of copies from the emptiest mirror fails when quotas differ, since another may be the
one that must take them. The mirrors' word on their room is also older than the blob store's count, so the sum needs a delay.
Subtracting from every mirror would stop reagents on a half-full quota whenever a worker starts with one node down.

**Fix.** No bytes are counted. Until every result has its copies on the present members, and each has answered since, the worker
goes by the room of the fullest member that answers. With one node down that is the figure that it had anyway.

**Cost.** If one old member is full, jobs with large results wait for the whole refill, and after a start for the mirrors' reports.

**Limit.** With room on both old members a job may start, although the new one has a smaller quota than it is owed.

**Tests.** `testing/regressions/operator/new-disk-at-the-quota-starts-a-reagent-that-cannot-be-stored.py`, which failed in about half
of its runs, and the mutant `new-disk-counts-before-its-refill`.
