# A rename of an unlistable parent let a cut run succeed

**Found by** a model that reviewed the runner's fixes.

**How it showed.** A reagent succeeded with a line missing.

**Cause.** Inotify cannot watch a folder that may not be listed, and folders' times were ignored once it ran.

**Fix.** The times still count if any folder above is unwatched.

**Cost.** [A backup can interrupt a job](a-backup-that-only-reads-interrupts-a-starting-job.md) throughout its run under such a parent.

**Test.** `testing/regressions/runner/a-rename-of-an-unlistable-parent-lets-a-cut-run-succeed.py`.
