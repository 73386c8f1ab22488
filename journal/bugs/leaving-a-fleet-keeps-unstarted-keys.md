# A worker that left its fleet called keys free that stayed claimed

**Found by** a model that tested fleets.

**How it showed.** Its cancelled jobs said that their reagents could go elsewhere. The other workers refused those keys.

**Cause.** Outside the fleet, the worker frees no claim.

**Fix.** It records when it left, and signs `key_scope: user` for a job from before then. Freeing the claims first would
hold the outcomes for as long as the old fleet's mirrors are away, which may be why it leaves.

**Cost.** A new record. Such a key needs `fleet remove` and `fleet free`.

**Tests.** `a_job_that_ends_unstarted_after_its_worker_has_left_sends_nobody_elsewhere`, and
`testing/regressions/fleet/leaving-the-fleet-keeps-unstarted-keys.py`.
