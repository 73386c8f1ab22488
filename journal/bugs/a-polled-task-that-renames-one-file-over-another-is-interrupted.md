# A polled task that renamed one file over another was interrupted

Found by a model that tested the fixes to the runner and clocks. [Our polling](a-restore-goes-unseen-beyond-the-watch.md) caused it, and no release had it.

**How it showed.** A sound reagent ended with `mv best reads`, in a folder that its shim only polls. It was signed `interrupted`, as after a restore.

**Cause.** A file was known by its birth time, which is the same for all that are made in one tick. So the rename passed for an older copy written in place.

**Fix.** A polled file is the same only if its inode is too.

**Cost.** On a disk without birth times, a restore that replaces a polled file's inode goes unseen, as it did before polling.

**Test.** `testing/regressions/runner/a-polled-task-that-renames-one-file-over-another-is-interrupted.py`. It has no story or mutant.
