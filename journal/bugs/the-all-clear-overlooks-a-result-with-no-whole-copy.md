# The all-clear overlooks a result with no whole copy

**Found by** a model that tested results.

**How it showed.** The mirrors had found damage in every copy of a result. They did not mend the copies from each other, and gave the
all-clear.

**Cause.** A survey took a blob that was whole nowhere for an unfinished upload.

**Fix.** A mirror notes in a file `ID.was-whole` that a whole copy has lost pieces. Such a blob stays short, and every member gathers the
pieces that are left. A former member may go once a quorum has those.

**Test.** `testing/regressions/results/the-all-clear-overlooks-a-result-with-no-whole-copy.py`, and the simulator's
`damaged_copies_mend_each_other_or_withhold_the_all_clear`.

**Cost.** If a piece is on no mirror, there is no all-clear until the worker has sent it or the result is deleted.
