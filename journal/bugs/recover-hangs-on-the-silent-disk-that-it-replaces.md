# `worker recover` hung on the silent disk that it replaced

**Found by** a model that reviewed the runner's fixes.

**How it showed.** It never ended if the former share did not answer. No release had this.

**Cause.** The run folder that the journal names was read with no deadline.

**Fix.** It gets 15 s, and is then left out with a warning.

**Cost.** Output on a disk that is slower than that is not found.

**Test.** `testing/regressions/runner/recover-hangs-on-the-silent-disk-that-it-replaces.py`.
