# A copy waited for good once a reagent had ended under its frozen original

**Found by** a model that reviewed the runner's fixes.

**How it showed.** The copy's other jobs stayed `running`, even after a cancel. No release had this.

**Cause.** Any handover was taken to mean that the worker had gone, but a reagent's exit is now written while it lives.

**Fix.** Those handovers do not count for that.

**Cost.** None.

**Test.** `testing/regressions/runner/a-copy-waits-for-good-once-a-reagent-ended-under-its-frozen-original.py`.
