# A moved and edited sheet ran its replicates again

**Found by** a model that tested the clients.

**How it showed.** 20 identical rows of 24 were shared with an earlier sheet, and ran again unasked.

**Cause.** Shared rows were counted as a set, so any number of replicates passed for one control.

**Fix.** They are counted with their replicates.

**Test.** `testing/regressions/client/replicates-of-a-moved-sheet-run-again.py`.
