# At its institute's quota, a fleet's cancelled reagent stayed `accepted`

**Found by** a model that tested the core.

**How it showed.** A worker with mirrors of its own cancelled a queued reagent, and never sent the outcome.

**Cause.** The outcome waits until the key's claim is free, and the relay's mirrors refused that write for the quota.

**Fix.** A mirror that has any of a worker's claims takes its frees, whatever the quota.

**Cost.** None.

**Tests.** `at_its_institutes_quota_a_worker_can_still_free_a_key`, and
`testing/regressions/core/cancel-never-ends-at-the-institutes-quota.py`.
