# A task that stops a helper's group by SIGTERM and then SIGKILL fails

**In 0.5.0.** The task lists that program in `daemons`. [The verdict](../verdicts-by-rule.md) then ignores its end. The rest of this page is how it stood in 0.4.0.

- **Found by.** A model that reviewed the fixes to the runner. No release had this.
- **How it shows.** The SIGTERM ends the helper's wrapper, its child ignores it, and the SIGKILL comes 3 s later. The whole
  run is `failed`, with its output.
- **Cause.** The child has run without its parent, so [its SIGKILL is not excused](a-job-can-succeed-with-its-output-cut-short.md).
- **Why the shim cannot tell.** The task's shell reaps the wrapper, so the shim does not see that a signal ended it. It sees a
  live orphan in a group without a leader, and then a SIGKILL from nobody. A detached writer that the system kills looks
  the same, even one that has yet to open its result. Undoing the rule would let that job succeed, which is worse.
  A task that sets `linger` is excused, unless the child has a result open.
- **A fix is known, and was not built.** We had claimed that none is safe. The reviewer showed that
  [seccomp can name the task's own kills](a-job-can-succeed-with-its-output-cut-short.md). That page says why we left it.
- **Test.** `testing/regressions/runner/term-then-kill-of-a-helpers-group-fails-the-job.py`.
