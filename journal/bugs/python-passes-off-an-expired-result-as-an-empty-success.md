# Python passed off an expired result as an empty success

**Found by** a model that tested the known bugs.

**How it showed.** `run` returned `succeeded` with no files and no `ResultWarning`.

**Cause.** The warning that the reference promises for an unlisted result left out expired and deleted ones.

**Fix.** They get it, as lost ones do.

**Test.** `testing/regressions/known/python-passes-off-an-expired-result-as-an-empty-success.py`.
