# A pool's job outlives its user's grant, and runs when that returns

**Found by** a model, testing pools.

**How it showed.** After `fleet disallow`, a job that waited on a member stayed open. It ran when its user was allowed again.

**Cause.** The queue is reviewed once, when the job was still launched. It then came back, and no member could have it, so it never reached the gate.

**Fix.** Every job that returns to the queue is first asked the gate's question whether it is still wanted and allowed. It costs nothing.

**Tests.** `pools/a-pools-job-outlives-its-users-grant-and-runs-when-that-returns`, and the story `a_job_that_returns_from_a_member_ends_with_its_users_grant`.
