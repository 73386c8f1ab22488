# The upgrade takes an edit of the tasks for a restored file

- **Found by.** A model that tested the operator's tools.
- **How it showed.** After the nodes' upgrade, a 0.3.0 worker was reloaded, edited again to set `linger`, and upgraded.
  0.4.0 overwrote the second edit, with only a warning. A reagent then ran and ended `failed`.
- **Cause.** 0.3.0 writes `worker.toml.applied` only after a commit, so in an outage it is one reload behind the worker's log.
  With no revision, `has_seen` (`worker/src/machine/settings.rs`) needs the two to be equal.
- **Fix.** With no revision, a file that differs from 0.3.0's note counts as an edit, as it did in 0.3.0, unless this
  disk's log was behind its mirrors'.
- **Test.** `testing/regressions/operator/upgrade-drops-an-edit-of-the-tasks.py`. It needs `SEALRUN_OLD_BIN`.
