# A run folder that was renamed back left a success with lines missing

**Found by** a model that tested the known bugs.

**How it showed.** A script moved the run folder and moved it back 20 ms later. The job succeeded without the lines of
that moment.

**Cause.** Nothing watched between the shim's checks, which are 100 ms apart.

**Fix.** The job's inotify instance also watches each folder above the job's for `IN_MOVE_SELF`. While it has none, as
in its first half second, the folders' times show the rename. An instance for every shim would have used up the
account's 128.

**Cost.** While a job has no instance, a `chmod` of such a folder, with a new entry beside it before the next check,
passes for a rename.

**Tests.** `testing/regressions/known/a-run-folder-that-is-renamed-back-succeeds-with-lines-missing.py`.
