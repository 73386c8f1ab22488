# A replacement hid a run from a task that gained `require_key`

**Found by** a model that reviewed `--replace`. No release had it.

**How it showed.** A job failed on a task that lacked `require_key`, and its replacement was cancelled before it started. The owner then marked the
task, which should spend every key that it has run. The key ran again as a reagent.

**Cause.** The key's entry had only its last job, which had never started.

**Fix.** A job that replaced another while its key named no reagent counts as one that may have run. It also does not start if its task is marked while it waits.

A replacement of another task was [mended later](a-replacement-of-another-task-unspends-a-marked-key.md).

**Tests.** `client/a-replacement-hides-a-run-before-require-key`, and `a_replacement_does_not_hide_a_run_from_a_task_that_gains_require_key`.
