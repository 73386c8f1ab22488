# A user of 0.5.0 can never fetch a pool's large result

**Found by** two models, testing pools and the operator's tools.

**How it showed.** The job succeeded, and its download never began.

**Cause.** 0.5.0 does not read `ran_on`, and asks for the blob under the pool's address.

**Fix.** A pool refuses such a client's new jobs, with a note to upgrade, and still obeys its cancels. A step on a worker of 0.5.0 is told that it waits for an upgrade.

**Cost.** Users of 0.5.0 lose pools for small results too, since nobody knows a result's size beforehand.

**Tests.** `pools/a-user-of-the-last-release-can-never-fetch-a-pools-large-result` and `operator/a-user-of-the-last-release-cannot-fetch-a-pools-large-result`. The step's wait has none.
