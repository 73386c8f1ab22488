# A detached writer got SIGTERM from outside, and its job succeeded

**In 0.5.0.** [The verdict](../verdicts-by-rule.md) excuses no signal for a process that was running alone. The rest of this page is how it stood in 0.4.0.

- **Found by.** A model that reviewed the fixes to the runner.
- **How it showed.** A job succeeded with 1 of 2 lines. One writer had `trap ... EXIT`, and was within `stop_grace` of its
  start. Another was the command of a detached script.
- **Cause.** Having a handler passed for having been signalled. Only the orphan's own files were looked at.
- **Fix.** An orphan has the grace only if it shows two of three signs that it was signalled with its parent:
  - it had a parent at the shim's last look;
  - it is in a process group that neither it nor the task leads, as under `timeout`;
  - it handles SIGTERM or SIGINT, ignores SIGTERM, or has that pending.

  The files of its descendants count too, once those have been seen at two looks. Counting brief ones would let chance
  decide for a polling loop.
- **Cost.** A task fails if its signal kills a detached script whose lasting command has a result open. So does one that
  signals a wrapper and its writer by their numbers before the shim has seen them, if the writer then parks past a look
  and ends by that signal. Each look lists the task's processes once more.
- **Open.** A signal from outside within the grace, as for a writer with a handler whose launcher ran for over a second.
  One with no handler now has the grace too, if its launcher also made a group. A detached script that ignores its
  command's failure [hides it](a-failed-helper-that-its-shell-reaps-goes-unseen.md).
  [A fix for the grace is known, and was not built](a-job-can-succeed-with-its-output-cut-short.md).
- **Tests.** `no_signal_is_excused_for_a_detached_writer` in `crates/runner/tests/processes`. In
  `testing/regressions/runner/`: `detached-writer-with-a-trap-is-terminated-and-succeeds.py`, and
  `detached-writer-in-its-grace-is-terminated-and-succeeds.py`.
- **Also seen.** `dash` opens a command's `>>log` itself. So its detached polling loop counts as a writer, and the task's
  own `kill` of it fails the job, before this fix and after. Under `bash` it succeeds.
