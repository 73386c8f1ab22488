# A fleet's cancel on a member is confirmed, and the job runs

**Found by** a model, testing pools.

**How it showed.** `fleet cancel ws0 ID --wait`, with the whole ID of a pool's job that waited on ws0, exited with 0. The job then ran there. `worker cancel` knew no such job.

**Cause.** A child shares only 20 bytes with its job's ID, and both commands looked for the exact one.

**Fix.** A job's ID also names its children, those that arrive after the order included. It costs nothing.

**Tests.** `pools/a-fleets-cancel-on-a-member-is-confirmed-and-the-job-runs`, and the stories `a_fleets_cancel_finds_a_child_by_its_jobs_id` and
`a_job_that_a_members_owner_cancels_does_not_move`.
