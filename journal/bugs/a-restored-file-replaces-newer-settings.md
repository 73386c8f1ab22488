# A restored worker.toml replaced the journal's newer settings

**Found by** three models, which tested the core, fleets and the operator's tools.

**How it showed.** A worker was restored from a backup whose file had an unread edit, was from before the first start,
or was given the current token. It ran withdrawn tasks, failed queued jobs, erased results under an old `retention`, and
left its fleet, so that a key ran twice. A restored included file did the same with no edit at all.

**Cause.** Any difference from `worker.toml.applied` counted as an edit, although that copy was restored too. It did not
cover included files.

**Fix.** Settings have a revision, and files count at a start only if they have seen the latest. See [who owns the
settings](../who-owns-the-settings.md).

**Cost.** Edits to a restored file, other than of the connection, must be made again. The settings record and the
applied copy have a new form, and the old ones are still read.

**Tests.** The stories in `crates/worker/tests/stories/settings.rs`, the simulator's
`an_edit_of_a_restored_file_does_not_replace_newer_settings`, and
`testing/regressions/core/restore-brings-back-old-settings.py`,
`testing/regressions/fleet/restored-backup-leaves-the-fleet.py`,
`testing/regressions/operator/restore-then-new-token-reverts-the-tasks.py`,
`testing/regressions/operator/restore-then-new-token-leaves-the-fleet-and-runs-twice.py`,
`testing/regressions/operator/restore-approves-old-included-tasks.py`.
