# A disk that is replaced at the quota lets a waiting reagent start

**Found by** a model that tested the operator's tools.

**How it shows.** A reagent waits for room on the mirrors, and the host replaces a full disk. The reagent starts. Then its result,
or an older one, finds no second mirror until a result goes or the quota is raised. The worker's disk has both, and `short_of_copies` shows it.

**Cause.** The new mirror reports its whole quota. The copies that it is still owed are not subtracted.

**Tried.** Subtracting the bytes that are short of copies from the emptiest mirror fails when quotas differ, since another may be the
one that must take them. The mirrors' word on their room is also older than the blob store's count, so the sum needs a delay.
Subtracting from every mirror would stop reagents on a half-full quota whenever a worker starts with one node down.

**Open.** The replicator would have to say what it owes each mirror, dated by that mirror's last report.

**Test.** `testing/regressions/operator/new-disk-at-the-quota-starts-a-reagent-that-cannot-be-stored.py`, which is expected to fail.
It does so in about half of its runs.
