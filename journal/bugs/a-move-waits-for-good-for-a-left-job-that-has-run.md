# A move waits for good for a left job that has run

**Found by** a model that tested the operator's tools.

**How it showed.** A node died while it held a left job. The job ran, but a later `worker mirrors --use` waited for it.

**Cause.** The worker went by each member's last word of its left items, which a dead one never takes back.

**Fix.** A silent member counts only for items that the worker has read from it and not yet decided.

**Test.** `testing/regressions/operator/a-move-waits-for-good-for-a-left-job-that-has-run.py`.
