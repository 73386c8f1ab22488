# A stop just after a run leaves no spare copy

**Found by** a model that traced [the all-clear's count of rotten copies](the-all-clear-counts-a-copy-that-has-rotted.md).

**How it showed.** A worker was stopped as soon as its reagent had run. The result stayed on two mirrors, and was lost with one flipped
bit and one new disk.

**Cause.** A worker asks for the third copy only once a keyed result has gone uncollected for 5 s, and a second more for each 10 MB. Mirrors
cannot tell which results have keys, so one whose worker left before then never got it.

**Fix.** A stop with proof marks those results on their holders at once, and the mirrors survey 2 s later. Marks alone were not enough:
the copy then waited for the hourly survey. Neither the stop nor the all-clear waits for it. A worker that loses power before it has asked
still leaves two copies, beside its own.

**Test.** `testing/regressions/results/a-stop-just-after-a-run-leaves-no-spare-copy.py`, and the simulator's
`a_result_gets_its_spare_copy_although_its_worker_stops_at_once`.
