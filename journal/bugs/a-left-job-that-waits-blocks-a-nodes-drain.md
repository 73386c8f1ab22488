# A left job that waits blocks a node's drain

**Found by** a model that tested clients' histories.

**How it showed.** A drain failed for as long as a left reagent waited for its fleet's coordinator.

**Cause.** The worker retired a former member's log, but not its left items. With no log that mirror made no survey, and so never learnt
that the members had them.

**Fix.** A mirror obeys the order to retire only by [one test of enough copies](../enough-copies.md), and then drops its items, blobs and
log together.

**Test.** `testing/regressions/history/a-left-job-that-waits-blocks-a-nodes-drain.py`.
