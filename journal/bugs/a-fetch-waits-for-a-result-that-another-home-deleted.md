# A fetch waits for a result that another home has deleted

**This bug is open.** `testing/regressions/results/a-fetch-waits-for-a-result-that-another-home-deleted.py` shows it.

A home that has the outcome pulls the pieces from the mirrors. If they have none, it learns the reason only from the worker. So while that is
off, `fetch` says that nobody is sending, and waits. Nothing is lost that was not deleted on purpose.
