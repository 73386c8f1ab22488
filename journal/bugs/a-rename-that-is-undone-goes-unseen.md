# A rename that was undone let a job succeed with lines missing

**In 0.5.0.** A rename of the worker's folder no longer reaches jobs, which run in [the run folder](../the-run-folder.md). The rest of this page is how it stood in 0.4.0.

- **Found by.** A model that reviewed the fixes to the runner.
- **How it showed.** The worker's folder was renamed, and put back 0.5 s later. A task that appended by `$SEALRUN_OUT` and
  ignored errors succeeded with 36 of 40 lines.
- **Cause.** The shim compared the paths once a second, and less often in a large tree.
- **Fix.** The tripwire's inotify instance also watches the runner's folder, and each above it, for `IN_MOVE_SELF`. The
  shim opens them before its sandbox covers them.
- **Cost.** A descriptor and a watch for each such folder in each shim. `mv w new; ln -s new w` interrupts running jobs too.
- **Open.** A shim with no inotify instance still only looks. Shims leave half of the account's to other programs, so by
  default that begins with the 65th slot. Nor is a folder watched that the account may not list. We did not reach these.
  One instance could serve all shims, but it would have to outlive the worker.
- **Tests,** in `testing/regressions/runner/`: `rename-that-is-undone-succeeds-with-lines-missing.py`, and
  `rename-that-is-undone-goes-unseen-without-inotify.py`.
