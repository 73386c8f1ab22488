# After a recovery with `include`, the owner's edits were undone

- **Found by.** A model that reviewed the worker's fixes. It was never released.
- **How it showed.** The first start wrote the old `worker.toml` back, and ran a waiting reagent with the old command.
- **Cause.** No applied copy was saved while an included file was missing or stale, so the folder looked like a backup.
- **Fix.** The applied copy then holds `worker.toml` alone. Edits of that file count, and the journal's copies of the
  included ones stay in force.
- **Cost.** None.
- **Tests.** `an_edit_of_the_own_file_counts_while_an_included_one_is_not_back`, and
  `testing/regressions/operator/recover-with-an-include-undoes-the-owners-edits.py`.
