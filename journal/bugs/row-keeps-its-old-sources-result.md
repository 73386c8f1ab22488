# A row kept the result of its old source

**Found by** a model that tested the clients.

**How it showed.** After a source's key was freed and run again, a row with no key gave its old job.

**Cause.** Only local files counted towards a row's intent.

**Fix.** A row whose sources are other jobs than at first gets another intent.

**Test.** `testing/regressions/client/row-keeps-the-result-of-its-old-source.py`.
