# The upgrade takes an edit of the tasks for a restored file

- **Found by.** A model that tested the operator's tools.
- **How it showed.** After the nodes' upgrade, a 0.3.0 worker was reloaded, edited again to set `linger`, and upgraded.
  0.4.0 overwrote the second edit, with only a warning. A reagent then ran and ended `failed`.
- **Cause.** 0.3.0 writes `worker.toml.applied` only after a commit, so in an outage it is one reload behind the worker's log.
  With no revision, `has_seen` (`worker/src/machine/settings.rs`) needs the two to be equal.
- **Fix.** Open: there was no time to try one. This is an untried lead:
  With no revision, take the files if the saved settings come from this disk's uncommitted tail.
- **Test.** `testing/regressions/operator/upgrade-drops-an-edit-of-the-tasks.py`, expected to fail. It needs `SEALRUN_OLD_BIN`.
