# Waiting results took a running reagent's reserve

- **Found by.** A model that reviewed the fix for [holes](../holes-after-a-quorum.md), before any release had it.
- **How it showed.** Five results went up a slow line beside a run, on a tight disk. The run failed for lack of room.
- **Cause.** Each sealed eight chunks ahead of the mirrors, and the worker keeps that room only once.
- **Fix.** All results share it. One chunk of it is for small results, so that they never wait for a large one.
- **Cost.** On a tight disk, large results are mostly stored one after another.
- **Tests.** `testing/regressions/results/waiting-results-take-a-running-reagents-reserve.py`.
