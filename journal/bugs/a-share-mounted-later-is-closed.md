# With Landlock alone, a share that was mounted later was closed to tasks

- **Found by.** A model that tested the runner.
- **How it showed.** Every job got "Permission denied" there, and spent its key.
- **Cause.** A rule names the inode under the mount, and rules were rebuilt only when a folder's time changed.
- **Fix.** They are also rebuilt when the table of mounts changes.
- **Cost.** One `poll` for each job.
- **Tests.** `testing/regressions/runner/share-mounted-later-is-closed-to-tasks.py`.
