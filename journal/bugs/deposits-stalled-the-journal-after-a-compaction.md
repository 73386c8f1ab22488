# Deposits stalled the journal after a compaction

**Found by** CI, where the test of [the first such stall](compaction-stalled-the-journal-after-a-node-restart.md) failed once
on a loaded machine. No release had it.

**How it showed.** A receipt took 16.7 s on a 4 Mbit/s line, and the worker sent 10.4 MB. With the nodes and the worker
paused at random for up to 0.4 s, the same script took over 3 s in 5 of 30 runs, and 6.5 s at worst.

**Cause.** Each carried job is deposited again, and a deposit points at its result as a carry does. Deposits wait while
256 KiB is uncommitted, and the carried results counted towards that. So they piled up, and left 64 to a step at the first gap.
If a holder was late just then, the witness stood in, and was sent all those results ahead of every later commit.

**Fix.** Deposits go ahead of each round of carries. Those of carried jobs wait for a commit after 128 KiB of results,
and so do carries, so that the two together keep the former bound. The worst of 30 such runs then took 1.4 s.

**Cost.** Compaction takes twice as many round trips for results.

**Test.** `nor_does_it_for_the_deposits_that_follow_the_carries` in the simulator, where a holder falls silent part-way.
