# A worker that knew that it lacked orders started a cancelled job

**Found by** a model that tested the core of 0.6.0.

**How it showed.** A worker was off while its left job was cancelled, and 150 people were then invited. It came back before the coordinator,
and ran the job. So it did after a pause, and after a grant was taken away.

**Cause.** A bulletin has only the newest 64 KiB of entries. The worker saw that its log did not reach them, but held only the jobs of revoked people.

**Fix.** It holds every job until the coordinator or any other worker has given it the entries. The first fix also held a newcomer's own users, as a
second model found (`fleet/a-worker-that-joins-while-the-coordinator-is-off-stops-its-own-users`). A worker that has no log yet now holds nobody.

**Cost.** Such a worker waits although the entries may stop nothing. Listing the last order's version in the bulletin would spare that, but 0.6.0
writes bulletins too.

**Tests.** `fleet/a-worker-that-knows-it-lacks-orders-starts-a-cancelled-job`, the story `a_worker_that_is_far_behind…`, which now demands the hold, and
the mutant `a-gap-stops-only-the-revoked`.
