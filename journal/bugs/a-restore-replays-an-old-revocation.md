# A restore replayed an old revocation

- **Found by.** A model that reviewed the worker's fixes. It was never released.
- **How it showed.** A backup was taken while a revocation was unconfirmed. After a restore, the user lost a later grant,
  and his queued job was cancelled.
- **Cause.** A start obeyed every [saved command](a-restart-forgets-an-unconfirmed-revocation.md), whatever the journal had seen.
- **Fix.** Each has an ID, which the journal records after its effect. Skipping them all when the disk was behind could
  have lost one that was never obeyed.
- **Cost.** A new record, of up to 2.3 KB for each revocation, pause or cancel by the owner. It holds the last 256, so an
  older one is still obeyed again.
- **Tests.** `a_saved_command_that_a_backup_brings_back_undoes_no_later_one`, and
  `testing/regressions/operator/restore-replays-an-old-revocation.py`.
