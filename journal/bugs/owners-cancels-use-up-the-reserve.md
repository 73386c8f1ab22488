# The owner's cancels use up a full disk's reserve

- **Found by.** A model that reviewed the last fixes of 0.4.0. Release 0.3.0 does not have it.
- **How it showed.** On a full disk, about the 700th `worker cancel` hung until there was room, and so did `delete`.
- **Cause.** Each saved command recorded all 256 IDs that keep such commands from being obeyed twice.
- **Fix.** It records only its own, with a number that keeps their order through compaction.
- **Test.** `testing/regressions/operator/owners-cancels-use-up-the-reserve.py`.
