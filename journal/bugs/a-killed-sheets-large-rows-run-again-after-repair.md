# A killed sheet's large rows ran again after `repair`

**Found by** a model that tested the known bugs.

**How it showed.** A row whose request was lost to damage ran a second time unasked.

**Cause.** Rows that are sent in turn were noted as sent only when the whole sheet ended.

**Fix.** They are noted as they are sent.

**Cost.** Up to one more small file and sync for each such row.

**Test.** `testing/regressions/known/a-killed-sheets-large-rows-run-again-after-repair.py`.
