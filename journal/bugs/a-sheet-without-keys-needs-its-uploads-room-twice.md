# A sheet without keys needed its upload's room twice

**Found by** a model that reviewed an earlier fix.

**How it showed.** The repeat of a row's broken upload failed on a home that had room for it once.

**Cause.** Only a key led to the pending request's sealed inputs.

**Fix.** A row's intent does so too.

**Cost.** Such a repeat reads the sealed inputs, and no longer seals them again.

**Test.** `testing/regressions/client/a-sheet-without-keys-needs-its-uploads-room-twice.py`.
