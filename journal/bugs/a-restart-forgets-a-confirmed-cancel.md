# A restart forgot a confirmed cancel

**Found by** two models, which tested the core and fleets. Another, reading the code, found the launched case.

**How it showed.** `worker cancel` or `fleet cancel` succeeded while a job's inputs were being unpacked. The worker
restarted, and ran the job.

**Cause.** The cancel of a job that was staging or launched was kept only in memory.

**Fix.** It is a record now, which compaction carries and recovery obeys. A job that a roster's order names is cancelled
at the gate too, which covers what an earlier release forgot.

**Cost.** One record for each such cancel.

**Tests.** `a_cancel_during_unpacking_outlasts_compaction_and_a_restart`,
`a_cancelled_start_that_is_handed_back_after_a_restart_does_not_run`, and
`testing/regressions/core/owners-cancel-forgotten-at-restart.py`,
`testing/regressions/fleet/remote-cancel-lost-while-unpacking.py`.
