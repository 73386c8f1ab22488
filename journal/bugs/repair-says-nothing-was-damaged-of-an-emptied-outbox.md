# `repair` said that nothing was damaged as it dropped an emptied segment

**Found by** a model that tested the client.

**How it showed.** The user was reassured, repeated a job that had no key, and it ran twice.

**Cause.** Only the header said how long the file had been, and an empty file has none.

**Fix.** The file's name has its length. A header that cannot be read always counts as lost bytes.

**Cost.** None.

**Tests.** `testing/regressions/client/repair-says-nothing-was-damaged-of-an-emptied-outbox.py`.
