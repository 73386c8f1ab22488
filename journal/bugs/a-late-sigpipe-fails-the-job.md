# A producer that ends by SIGPIPE long after its task fails the job

**In 0.5.0.** The task lists that program in `daemons`. [The verdict](../verdicts-by-rule.md) then ignores its end. The rest of this page is how it stood in 0.4.0.

- **Found by.** A model that reviewed the fixes to the runner.
- **How it shows.** `head -n 3 < <(vmstat -n 8)` fails, and passes with a faster producer. The output is delivered.
- **Cause.** SIGPIPE is excused only within `stop_grace`, like the signals that may come from outside.
- **A fix that was undone.** Excusing it always let `producer | tee >(head) > all &` succeed with a cut file, as a second
  model showed. A false success is worse.
- **Why no fix is safe.** Excusing only a process that had no result open is not enough. `(produce) | head &` and
  `(produce; save) | head &` are the same to the shim up to the signal, which kills both inside `produce`. The first is
  whole and the second is not. The script asks that the first succeed, so the second would too.
- **Tests,** in `testing/regressions/runner/`: `a-producer-that-ends-by-sigpipe-fails-the-job.py`, and `writer-cut-off-by-sigpipe-succeeds.py`.
