# A backup that only read passed for a move of the run folder

**Found by** a model that tested the operator's tools.

**How it showed.** `tar --atime-preserve`, followed by a rename of its archive, interrupted a sound reagent.

**Cause.** Without inotify, a move is inferred from folders' times, and those two steps leave the same ones.

**Fix.** Inotify watches for moves from before a reagent's spawn, and after 500 ms for a task with `rewinds`. [Other jobs' first 500 ms](a-backup-that-only-reads-interrupts-a-starting-job.md) have their own page.

**Cost.** Those jobs take an inotify instance.

**Test.** `testing/regressions/runner/a-backup-that-only-reads-passes-for-a-move-of-the-run-folder.py`.
