# A pool cancelled a job that it should have suspended

- **Found by.** A model that read the pools' code. No release had pools.
- **How it showed.** A job waited on a paused member when its user's identity was replaced. It was cancelled, so the new identity could not release it.
- **Cause.** A launched job that waits was taken for one that a fault keeps from being spawned, which cannot be recalled. A pool's can.
- **Fix.** Only that fault cancels it.
- **Tests.** The simulator's story `a_job_that_waits_on_a_member_is_suspended_with_its_identity`.
