# A replicate ran again once its default was filled in

**Found by** a model that tested the clients.

**How it showed.** Two keyless rows differed only in that one left a cell to its default. Filling that in started a
third job.

**Cause.** New rows were compared by meaning with earlier sheets, but only by text with each other.

**Fix.** New rows that mean the same are replicates.

**Test.** `testing/regressions/client/replicate-runs-again-once-its-default-is-filled-in.py`.
