# A SIGTERM to shims alone interrupts jobs that finish whole

**In 0.5.0.** Shims are named `job-shim`, which `pkill sealrun` misses, and SIGTERM to one always means a shutdown. The rest of this page is how it stood in 0.4.0.

- **Found by.** A model that reviewed the fixes to the runner.
- **How it showed.** After `killall sealrun`, two jobs were `interrupted` with exit code 0: a bash script with `trap ...
  EXIT`, and a task with no handler that exited 1.5 s later. No release had this.
- **Cause.** The shim takes its own SIGTERM for a shutdown, unless the task has no handler and is alive 2 s later.
- **Fix.** An exit of such a task over 1 s after the signal now clears the doubt too.
- **Cost.** A shutdown is missed if it reaches a task's child over 1 s after the shim, and the task then exits before
  its own signal comes.
- **Open.** A task with a handler, such as that script, is still interrupted, with its output and exit code. Taking an
  unbroken sleep for proof that it was spared [let cut runs succeed](a-parking-task-is-taken-for-spared.md), and was undone.
- **Why no fix is safe.** Take a task whose handler only notes the signal, and which leaves out its last cycles. It is
  alive and exits with 0, whether or not it was signalled, and the shim's own signal is the same. Only
  [a tracer](a-job-can-succeed-with-its-output-cut-short.md) could tell. Undoing the rule would let that run succeed.
  Another name would keep shims from `pkill sealrun`, but the changelog tells monitors to look for `sealrun-shim`.
- **Tests,** in `testing/regressions/runner/`: `a-sigterm-to-shims-alone-interrupts-whole-jobs.py`. These failed in 0.4.0: `a-sigterm-to-shims-alone-interrupts-a-script-with-a-trap.py` and
  `a-sigterm-to-shims-alone-interrupts-a-busy-script.py`.
