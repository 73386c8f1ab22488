# One flipped bit in a small result passes `worker retire`

**Found by** a model that tested the real programs.

**How it showed.** One bit of an uncollected result of 80 kB rotted on one of its two holders. The lab retired the worker, and the host
replaced the other holder's disk after the all-clear. `fetch` then said `lost`, in 3 runs of 3.

**Cause.** [The reading before a stop](one-flipped-bit-passes-retire-and-the-all-clear.md) covered only the worker's own blobs, and a
worker with no blob asked for none. Small results were counted from the mirrors' memory.

**Fix.** The reading also covers the journal, the left items and their inputs, and every stop with proof asks for it. The stop needs a
majority of members that have finished it and lack no result.

**Cost.** `retire` and `stop --wait` always need the bulk lane, and wait until two mirrors have read the journal, in steps of 64 entries.

**Test.** `testing/regressions/results/one-flipped-bit-in-a-small-result-passes-retire.py`, and the simulator's
`a_stop_counts_only_small_results_that_have_been_read`.
