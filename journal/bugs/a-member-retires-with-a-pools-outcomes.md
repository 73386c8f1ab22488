# A member retires with a pool's outcomes

**How it shows.** A job ends on a member while the pool's host is off. `worker retire` says that the member's folder can go. The job then waits
for that member, and its result never arrives. It goes on waiting after `fleet remove`.

**Cause.** The proof covered the member's mirrors, but a pool hears of an outcome only from the running member. And `fleet remove` told only
the removed worker, so the pool learnt of it late: after 18 s and 26 s in two trials.

**Fix.** A member that keeps results for a pool retires only once that pool has said that it has committed their outcomes. `fleet remove` tells
the pools too, and a pool with no members confirms it.

**Tests.** `a_member_retires_only_once_its_pool_has_its_outcomes` and `removing_a_dead_member_ends_its_job_at_once`, in `pool/members-come-and-go`.
