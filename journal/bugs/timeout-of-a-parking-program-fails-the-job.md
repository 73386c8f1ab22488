# A job failed if its own `timeout` stopped a program that took a while to park

**In 0.5.0.** The task lists that program in `daemons`. [The verdict](../verdicts-by-rule.md) then ignores its end. The rest of this page is how it stood in 0.4.0.

- **Found by.** A model that reviewed the fixes to the runner. No release had this.
- **How it showed.** `timeout` signalled a wrapper and its child, which parked for 2.5 s and exited with 143 or 130. The
  whole run was `failed`.
- **Cause.** The child was then a detached writer, and had `stop_grace` only if it still had a handler for SIGTERM. This
  one had ignored or reset it, or was stopped by SIGINT.
- **Fix.** [The grace takes any two of three signs](a-detached-writers-grace.md), and `timeout` gives two by itself.
- **Open.** A program that shows only one sign, as when it is signalled by its number and resets its handler to park. It
  looks like a writer whose launcher has left. Excusing both would let a cut run succeed, which is worse.
  [A fix is known, and was not built](a-job-can-succeed-with-its-output-cut-short.md).
- **Tests,** in `testing/regressions/runner/`: `timeout-of-a-parking-program-fails-the-job.py`, and
  `program-that-resets-its-handler-to-park-fails-the-job.py`.
