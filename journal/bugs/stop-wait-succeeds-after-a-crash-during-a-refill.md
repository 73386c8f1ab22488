# `worker stop --wait` succeeded after a crash during a refill

- **Found by.** A model that reviewed the fixes to the worker.
- **How it showed.** A worker was killed while a 20 MB result was short of copies. The stop exited with 0, the folder was given up,
  and the result was lost.
- **Cause.** The mark on which the command fails was written only at a clean exit.
- **Fix.** The same as for [a power cut](stop-wait-succeeds-after-a-power-cut.md): the mark is made at the start.
- **Test.** `testing/regressions/operator/stop-wait-succeeds-after-a-crash-during-a-refill.py`.
