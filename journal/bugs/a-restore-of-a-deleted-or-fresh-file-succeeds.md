# A restore of a deleted or freshly rewritten file succeeded

- **Found by.** A model that reviewed the fixes to the worker. No release had the check that this got past.
- **How it showed.** `rsync -a` brought back a tile that the task had deleted, or undid a rewrite of the same length that
  was under a second old. The job succeeded with the wrong files.
- **Cause.** A [fix for harmless backups](a-backup-interrupts-a-run.md) doubted a file only if the shim had seen it longer,
  or with a later time for half a second. The shim only samples, so it does not see every state.
- **Fix.** That rule is undone. Keeping it only for files that are rewritten in place mended both cases, but a restore by
  `cp -a` just after a rewrite still succeeded.
- **Cost.** A backup again interrupts a task that repeats a `cp -a`. A false success is worse.
- **Tests.** `a_file_that_is_put_back…` in `crates/runner/tests/processes`. In `testing/regressions/runner/`:
  `restore-of-a-deleted-or-fresh-file-now-succeeds.py` and `restore-in-place-of-a-fresh-file-succeeds.py`.
