# A worker that starts during a move leaves small results on one mirror

**Found by** a model that tested the core.

**How it showed.** A lab switched its worker on during a drain. The all-clear came, the host replaced another disk, and most results were
then on no mirror.

**Cause.** A fill copies the entries first, perhaps from the witness, and their results afterwards. The worker's own handover cut it short,
which left two witnesses. Surveys skipped small results while every member had its log.

**Fix.** Every survey now compares which small results each mirror lacks, as part of [one test of enough copies](../enough-copies.md).
Members fetch those that are short, and the all-clear waits for that.

**Test.** `testing/regressions/core/worker-that-starts-during-a-move-leaves-results-on-one-mirror.py`, and the simulator's
`a_worker_that_cuts_a_fill_short_leaves_no_small_result_on_one_mirror`.

**Cost.** A survey that finds anything changed asks at least one more question, and reads the entries whose results may be withheld.
