# A moved worker delivered its old copy of a run

- **Found by.** A model that tested the runner.
- **How it showed.** Both folders were copied during a run, which then ended in the old one. The job was `interrupted`,
  with what the copy had caught.
- **Cause.** The import let the destination win. The copy's open counter also passed for a restore.
- **Fix.** The copy that the handover vouches for wins, and a copied counter is dropped once the original's shim has
  handed over. See [two copies of a job](../two-copies-of-a-job.md).
- **Cost.** The older copy stays in `worker kept` until its owner removes it.
- **Tests.** `testing/regressions/runner/a-moved-worker-delivers-its-old-copy-of-a-run-and-abandons-the-whole.py`, and
  `runner/a-worker-is-moved-at-every-step-of-a-run.py`.
