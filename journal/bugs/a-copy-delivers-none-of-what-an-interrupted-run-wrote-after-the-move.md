# A copy delivered none of what an interrupted run wrote after the move

- **Found by.** A model that tested the runner.
- **How it showed.** A moved worker waited for its running job, which was then killed. The result had only what the move
  had caught.
- **Cause.** Output was fetched from the former folder only with a handover, and a killed shim writes none.
- **Fix.** Adoption fetches what each slot holds once its shim has gone, before it gives the job up. See [two copies of
  a job](../two-copies-of-a-job.md).
- **Cost.** The older copy stays in `worker kept` until its owner removes it.
- **Tests.** `testing/regressions/runner/a-copy-delivers-none-of-what-an-interrupted-run-wrote-after-the-move.py`.
