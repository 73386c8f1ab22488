# `worker retire` succeeds with small results on one mirror or none

**Found by** a model that tested results.

**How it showed.** A lab switched its worker on while a new disk was being filled. After another new disk and `worker retire`, 54 to 74 of
100 results were `lost`.

**Cause.** A fill copies the entries first, perhaps from the witness, and their results afterwards. The worker's own handover cut it short,
which left two witnesses. Surveys skipped small results while every member had its log. `retire` took one commit as proof of all small
results.

**Fix.** Surveys count small results, as part of [one test of enough copies](../enough-copies.md). `retire` and `stop --wait` also need a
majority that answers and lacks none, and the worker sends what is lacking.

**Test.** `testing/regressions/results/a-worker-that-returns-during-a-handover-loses-small-results.py`, and the simulator's
`a_stop_gives_the_witness_the_small_results_of_a_silent_holder`.

**Cost.** If a holder is down, or two members have each been the witness, such a stop sends small results up the lab's line again.
