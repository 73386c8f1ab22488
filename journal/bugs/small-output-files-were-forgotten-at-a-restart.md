# A restart forgot the room of output files of 2 to 4 KB

**Found by** a model that reviewed the fixes to room and storing.

**How it showed.** A result of 85 MB took 164 MB as files. After a restart the task's next run started with 120 MB free,
met a full disk, and spent its key.

**Cause.** [That size](many-tiny-output-files-fail-a-reagent.md) was recorded only if it was over twice the archive's.

**Fix.** It is recorded whenever it is more than the archive would be promised.

**Test.** `testing/regressions/results/small-output-files-are-forgotten-at-a-restart.py`.
