# An old worker.toml undoes a confirmed reload, with no warning

- **Found by.** A model that tested the operator's tools.
- **How it showed.** A confirmed `require_key` was lost, and a key ran twice, in two ways. A backup from before the first
  start was unpacked over the folder. Or an old copy, reloaded twice while cut off, was started after a recovered copy.
- **Cause.** The first backup has no `worker.toml.applied`, so the current one stays and vouches for the old file. In the
  second case, `has_seen` (`worker/src/machine/settings.rs`) takes a higher revision for descent, although the histories forked.
- **Fix.** `worker init` writes an empty `worker.toml.applied`, so every backup replaces it. A revision has the term in
  which it was made, which is compared first. A backup that an earlier release took before the first start has no
  such file, and counts as an edit if it is unpacked over the folder.
- **Tried for that backup, and undone.** The file that stays was ignored if `worker.toml` differed and was older, and
  `identity` had changed since. A model that reviewed this lost a real edit to `mv` and a `chmod`, which is likelier
  (`edit-is-undone-after-a-linked-backup.py`).
- **Fix for that backup.** Nothing can tell it from an edit, so the harmful edits are refused instead. Files that would remove
  `require_key` or `fleet` count as old at a start, and only a reload removes those. That also covers one old `worker.toml` that
  is copied back. If such a file keeps both, it still counts as an edit.
- **Tests.** In `testing/regressions/operator/`, `old-settings-come-back.py` and `earlier-releases-first-backup-brings-back-old-settings.py`.
  The mutants `revisions-have-no-term` and `start-removes-require-key`.
