# `status` of a dropped job said `running`

**Found by** a model that tested the clients.

**How it showed.** A home had seen its keyed job run, and next asked by its ID after the worker had dropped it.

**Cause.** The question ended at the worker's hint that it had no such job.

**Fix.** It goes on to ask by the key, which gives the signed summary.

**Test.** `testing/regressions/client/job-seen-running-is-running-for-ever.py`.
