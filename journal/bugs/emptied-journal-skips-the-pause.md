# A worker with an emptied journal passes for new, and skips the pause

- **Found by.** A model that tested the operator's tools.
- **How it showed.** The journal had a bad byte in its first entry, or was missing. The machine had rebooted, and the only
  node's disk was lost. The worker began a new epoch with no pause, and a repeat ran a reagent again.
- **Cause.** `may_have_gap` (`journal/src/currency.rs`) takes a log with no entries for that of a new worker.
- **Fix.** A worker is new only if its `worker.toml.applied` is empty or missing too.
- **Test.** `testing/regressions/operator/emptied-journal-skips-the-pause.py`, and the mutant `emptied-journal-passes-for-new`.
