# A keyless job's result was held back in a rush

**Found by** the model that fixed [this for keyed jobs](a-keyed-result-is-held-back-in-a-rush.md), and reproduced on
real processes by another.

**How it showed.** A 1 MB result waited for a turn at a busy relay. The worker's disk was lost 15 s later, and the job
became `interrupted`.

**Cause.** Only keyed results were exempt from waiting.

**Fix.** Workers hold no result back, small or large, and the mechanism is deleted. They still read the `held-N` files that
0.3.0 left, and nodes still keep lines for results, which the shipped worker no longer joins.

**Cost.** After an outage, results compete with requests again. On a cluster, [turns](../receipts-first.md) had made
receipts 2 s faster at p99, and the median result 2.6 s slower. The deletion was not timed.

**Tests.** `testing/regressions/promises/an-unkeyed-result-is-held-back-in-a-rush.py`, the story `no_result_waits_for_a_rush`,
and the outside scene `results_in_a_rush`. The stories and mutants of holding went with it.
