# A cancel by key misses its user's analysis if a colleague's reagent has that key

- **Found by.** A model that tested the core.
- **How it showed.** A colleague's reagent had the key FC1. A user left an analysis under FC1, and a cancel by key from her
  second machine. The worker read the cancel first, and ran the analysis.
- **Cause.** A cancel by key names no task, so it is settled as a conflict with the colleague's job and spends nothing.
- **Fix.** Open: there was no time to try one. The cancel could spend the key for its own user alone, but its answer
  must still say that a colleague holds the key.
- **Test.** `testing/regressions/core/left-cancel-by-key-misses-an-analysis.py`, expected to fail.
