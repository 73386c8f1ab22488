# A reload by SIGHUP did not end a drain

**Found by** a model that tested the operator's tools.

**How it showed.** Jobs stayed `pending` after the log said that the file was reloaded.

**Cause.** The signal, and a reload that needed a restart, took a path of their own.

**Fix.** Every reload is one command, and the need for a restart is a warning.

**Cost.** A reload that changes `slots` now exits with 0.

**Tests.** `testing/regressions/operator/sighup-does-not-end-a-drain.py`.
