# A left retry of a step met a conflict, and never ran

**Found by** a model that tested the fix for [steps that ran twice](a-step-that-two-machines-left-runs-twice.md). No release had it.

**How it showed.** A step and its retry were both left for a worker that was off, and their source was on another. The retry became a `conflict`, and the first job then failed.

**Cause.** The retry named a job that was open, since its worker had yet to hear that its source had failed.

**Fix.** A step that still waits for other sources is cancelled as its retry is accepted. It has not started, so only one of them runs.

**Cost.** That job ends as `cancelled`, and not as `failed`.

**Tests.** `client/a-left-retry-of-a-step-meets-a-conflict-and-never-runs`, and `a_steps_retry_takes_the_place_of_a_job_that_waits_for_other_sources`.
