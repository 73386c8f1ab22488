# A pool's job ran after it was cancelled on its member

- **Found by.** A model that read the pools' code. No release had pools.
- **How it showed.** A job waited on a member, whose owner ran `worker cancel` and was told that it would stop. It then ran on that same member.
- **Cause.** The pool took every "never started" for a hand-back, and placed the job again.
- **Fix.** A child that a person has cancelled ends its job, as one that was running already did.
- **Tests.** The story `a_job_that_a_members_owner_cancels_does_not_move`, and `pool/a-job-runs-although-its-members-owner-cancelled-it.py`.
