# A clock's jump that outlasts a restart expires left jobs

**Found by** a model that tested the known bugs on real processes.

**How it showed.** A worker's clock was 30 days ahead, and was put right only after a restart. A job that was then left for 7 days was refused as expired a second later.

**Cause.** The jump had entered worker time. Only the process that saw it could forgive it.

**Fix.** A step that only the worker's clock shows [no longer enters worker time](../worker-time.md), so all cards have one dating.

**Cost.** While the clock is wrong, requests wait.

**Tests.** `testing/regressions/core/a-jump-that-outlasts-a-restart-voids-left-jobs.py`, and the stories `a_jump_that_outlasts_a_restart_expires_no_left_job` and
`large_steps_of_one_sides_clocks_change_no_answer`.
