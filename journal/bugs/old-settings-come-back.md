# An old worker.toml undoes a confirmed reload, with no warning

- **Found by.** A model that tested the operator's tools.
- **How it showed.** A confirmed `require_key` was lost, and a key ran twice, in two ways. A backup from before the first
  start was unpacked over the folder. Or an old copy, reloaded twice while cut off, was started after a recovered copy.
- **Cause.** The first backup has no `worker.toml.applied`, so the current one stays and vouches for the old file. In the
  second case, `has_seen` (`worker/src/machine/settings.rs`) takes a higher revision for descent, although the histories forked.
- **Fix.** Open: there was no time to try one. This is an untried lead:
  Have `worker init` write that file, and save the term with the revision. See
  [who owns the settings](../who-owns-the-settings.md).
- **Test.** `testing/regressions/operator/old-settings-come-back.py`, expected to fail.
