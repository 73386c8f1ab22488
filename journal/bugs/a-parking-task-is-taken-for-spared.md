# A task that was parking its instrument was taken for spared

- **Found by.** A model that reviewed the fixes to the runner. No release had this.
- **How it showed.** A shutdown cut a run short, and it was signed `succeeded` with half its output. It took either a
  second SIGTERM to the shim while the task's handler slept, or a first that came 13 s after the task's own.
- **Cause.** The [fix for a SIGTERM to shims alone](a-sigterm-to-shims-alone-interrupts-whole-jobs.md) took 10 s of
  unbroken sleep before the shim's signal for proof that the task had been sent none. A handler can sleep as long.
- **Fix.** That rule is deleted. Keeping the earliest signal would have mended only the first case, and a longer sleep
  only moves the limit.
- **Cost.** `pkill sealrun` again interrupts a sleeping script that has a `trap`. A false success is worse.
- **Tests,** in `testing/regressions/runner/`: `a-second-sigterm-to-the-shim-erases-a-shutdown.py` and
  `a-shutdown-that-reaches-the-shim-late-now-succeeds.py`.
