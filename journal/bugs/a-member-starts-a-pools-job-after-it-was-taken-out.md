# A member starts a pool's job after it was taken out

**Found by** a model, testing pools.

**How it showed.** A job waited on ws0 while the other member was off. It started there 20 s after ws0 and the pool had both confirmed ws0's removal.

**Cause.** The pool asked for a child back only if another member had room, and a member checked its membership only when a child arrived.

**Fix.** The pool asks a former member for every waiting child that can move, and the member hands back any whose turn comes first. One from before a gap stays, since it would end as `interrupted`.

**Cost.** Such a job now waits for a member that is off.

**Tests.** `pools/a-member-starts-a-pools-job-after-it-was-taken-out`, and the stories `a_pool_takes_its_job_back_from_a_former_member` and `a_former_member_starts_no_child_whose_lease_still_runs`.
