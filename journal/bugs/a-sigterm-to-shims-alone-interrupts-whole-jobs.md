# A SIGTERM to shims alone interrupts jobs that finish whole (partly open)

- **Found by.** A model that reviewed the fixes to the runner.
- **How it showed.** After `killall sealrun`, two jobs were `interrupted` with exit code 0: a bash script with `trap ...
  EXIT`, and a task with no handler that exited 1.5 s later. No release had this.
- **Cause.** The shim takes its own SIGTERM for a shutdown, unless the task has no handler and is alive 2 s later.
- **Fix.** An exit of such a task over 1 s after the signal now clears the doubt too. A task with a handler, such
  as that script, would have been woken by the signal. So the doubt is also cleared if its count of context switches
  stands still from 10 s before the signal, or from its first step, until 2 s after. A shorter sleep may be a handler's.
- **Cost.** A shutdown is missed if it reaches a task's child over 1 s after the shim, and the task then exits before
  its own signal comes, or if it reaches a sleeping task over 2 s after the shim. A task that has a handler and is busy is
  still interrupted, since nothing shows that it was spared.
- **Tests.** `testing/regressions/runner/a-sigterm-to-shims-alone-interrupts-whole-jobs.py`,
  `testing/regressions/runner/a-sigterm-to-shims-alone-interrupts-a-script-with-a-trap.py`, and
  `a_task_that_was_woken_to_park…` in `crates/runner/tests/processes`.
  `testing/regressions/runner/a-sigterm-to-shims-alone-interrupts-a-busy-script.py` is expected to fail.
