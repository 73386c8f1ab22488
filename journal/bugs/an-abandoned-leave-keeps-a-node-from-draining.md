# An abandoned `--leave` keeps a node from draining

**Found by** a model that tested results.

**How it showed.** After a user interrupted an upload, a drain failed until that request's deadline.

**Cause.** The worker retired a former member's log, but not its left items. With no log that mirror made no survey, and so never learnt
that the members had them.

**Fix.** A mirror obeys the order to retire only by [one test of enough copies](../enough-copies.md), and then drops its items, blobs and
log together.

**Test.** `testing/regressions/results/an-abandoned-leave-keeps-a-node-from-draining.py`.
