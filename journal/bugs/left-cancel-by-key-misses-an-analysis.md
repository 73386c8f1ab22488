# A cancel by key misses its user's analysis if a colleague's reagent has that key

- **Found by.** A model that tested the core.
- **How it showed.** A colleague's reagent had the key FC1. A user left an analysis under FC1, and a cancel by key from her
  second machine. The worker read the cancel first, and ran the analysis.
- **Cause.** A cancel by key names no task, so it is settled as a conflict with the colleague's job and spends nothing.
- **Fix.** Such a cancel is answered after the left requests, as an expired one is, and meanwhile cancels its user's under
  that key. A copy that comes through the relay waits until the mirrors have been read. Spending the key for its user
  alone was rejected: `WORKER/KEY` would then lead to the cancel, and no longer to the colleague's run.
- **Test.** `testing/regressions/core/left-cancel-by-key-misses-an-analysis.py`.
