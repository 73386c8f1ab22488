# A run that a shutdown cut short was `succeeded` or `failed`

- **Found by.** A model that tested the runner.
- **How it showed.** SIGTERM to every process cut a background compressor's file short, and the job succeeded. Where it
  killed the task itself, the job was `failed`, so `pause_on_interrupt` let the next reagent start.
- **Cause.** The shim ignored its own SIGTERM, and took any polite signal to a helper for the task's doing, however long
  the task had been gone.
- **Fix.** The shim reads the signal, and the job is `interrupted` unless its task [is known to have been
  spared](../proof-of-success.md). A helper's stop is excused only within `stop_grace` of its parent's end.
- **Cost.** A SIGTERM to shims alone, as from `pkill sealrun`, interrupts a job whose task handles that signal or has
  exited. Its output and exit code are still delivered.
- **Tests.** `a_shutdown_interrupts_a_job_however_its_task_takes_it` and
  `a_leftover_that_is_stopped_from_outside_fails_the_job` in `crates/runner/tests/processes`,
  `testing/regressions/runner/leftover-ended-by-shutdown-succeeds.py`,
  `testing/regressions/runner/run-ended-by-a-shutdown-does-not-pause.py`. The mutants `shutdown-ignored` and
  `late-sigterm-excused`.
