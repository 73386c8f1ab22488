# `worker stop --wait` gave up while the journal was being copied

- **Found by.** A model that tested the operator's tools. No release has it.
- **How it showed.** After the only node's disk was replaced, the stop exited with 1 while the line ran at full rate.
- **Cause.** The outcome's commit waited for the new mirror, whose progress did not count.
- **Fix.** It counts, for the entries from before the stop. Later ones do not, since clients could add them without end.
- **Test.** `testing/regressions/operator/stop-wait-gives-up-while-the-journal-is-refilled.py`.
