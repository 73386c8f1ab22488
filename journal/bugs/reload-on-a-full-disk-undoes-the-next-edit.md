# After a reload on a full disk, a restart undoes the next edit

- **Found by.** A model that tested the operator's tools.
- **How it showed.** `worker reload` succeeded on a full disk. With room again, the owner added `require_key` and restarted.
  The worker took the edit for a restored file and overwrote it, with only a warning. Two users then spent one key.
- **Cause.** The journal records the settings from its reserve, but the write of `worker.toml.applied` fails, and nothing
  repeats it (`save_settings` in `worker/src/machine/settings.rs`). `has_seen` then finds an older revision.
- **Fix.** Open: there was no time to try one. This is an untried lead:
  Repeat the write until it works. A worker that cannot tell an edit from a restore should start no job
  and say why. See [who owns the settings](../who-owns-the-settings.md).
- **Test.** `testing/regressions/operator/reload-on-a-full-disk-undoes-the-next-edit.py`, expected to fail.
