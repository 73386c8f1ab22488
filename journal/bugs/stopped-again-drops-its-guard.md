# `batch --again` that was stopped while it saved dropped its guard

**Found by** a model that tested the clients of 0.3.0.

**How it showed.** After Ctrl-C during the downloads, the same command ran every row once more.

**Cause.** The series counted as finished once no job was open.

**Fix.** It stays open while a row of that command is unsaved or unsent, and the command says how to resume.

**Tests.** `testing/regressions/client/stopped-again-drops-its-guard.py`.
