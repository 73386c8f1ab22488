# Steps whose sources did not fit the disk held up a small one

**Found by** a model that tested the core.

**How it showed.** Behind as many such steps as there were slots, a step with 1 MB waited for good on an idle worker.

**Cause.** Jobs that lacked room, and so fetched nothing, counted against how much may be fetched at once.

**Fix.** They no longer count. They still wait, and say why, since the owner may enlarge the disk.

**Test.** `testing/regressions/core/steps-that-cannot-fit-hold-up-a-small-one.py`.
