# A backup that only reads can interrupt a starting job

**Open.** Found by a model that tested the operator's tools.

**How it showed.** A job without `require_key` is `interrupted` if, in its first 500 ms, a backup resets a parent folder's access time and makes a file above that. A job that was started ahead, has no inotify instance, or lies under a folder that its account cannot list, is exposed too.

**Cause.** Folders' times cannot tell that from a rename that was undone.

**Towards a fix.** Reagents [use inotify from the start](a-backup-that-only-reads-passes-for-a-move-of-the-run-folder.md). An instance for each short job would slow sweeps, and one for each idle shim would use up the account's. Demanding equal times would miss real moves. None of the three was built.

**Test.** `testing/regressions/limits/a-backup-that-only-reads-interrupts-a-starting-job.py`.
