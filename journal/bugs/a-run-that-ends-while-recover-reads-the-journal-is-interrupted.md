# A run that ended while `recover` read the journal was interrupted

**Found by** a model that tested the operator's tools.

**How it showed.** It was signed `interrupted` with no files.

**Cause.** Its run folder was to be found through its shim, which had left by then.

**Fix.** The folder's name is noted for adoption too.

**Test.** `testing/regressions/runner/a-run-that-ends-while-recover-reads-the-journal-is-interrupted.py`.
