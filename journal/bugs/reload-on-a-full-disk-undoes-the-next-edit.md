# After a reload on a full disk, a restart undoes the next edit

- **Found by.** A model that tested the operator's tools.
- **How it showed.** `worker reload` succeeded on a full disk. With room again, the owner added `require_key` and restarted.
  The worker took the edit for a restored file and overwrote it, with only a warning. Two users then spent one key.
- **Cause.** The journal records the settings from its reserve, but the write of `worker.toml.applied` fails, and nothing
  repeats it (`save_settings` in `worker/src/machine/settings.rs`). `has_seen` then finds an older revision.
- **Fix.** The journal notes the failed write (`Revision::is_unnoted`), and the write is repeated once there is room.
  Until then, a start takes the files if this disk's log was not behind its mirrors'. Taking them whenever the log is
  current was rejected: a backup that is unpacked over the folder can leave the log current.
- **Test.** `testing/regressions/operator/reload-on-a-full-disk-undoes-the-next-edit.py`, and `an_edit_counts_after_a_reload_that_could_not_be_noted`.
