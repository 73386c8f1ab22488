# A small result is lost while a third mirror lives

**[A limit](../the-limits.md).** It is now so only in a result's first 10 s or so, and in a mirror's first 10 minutes with that journal. Found by the developers.
`testing/regressions/limits/a-result-that-goes-with-three-disks-keeps-its-key-spent.py` checks what does hold.

**How it shows.** The worker and both holders lose their disks. The witness rebuilds the worker, without the result.

**Cause.** Only large results got a spare copy, however many months a small one waited.

**What is mended.** The witness notes each withheld result that a deposit points at, which every keyed one has. A survey 10 s later
fetches them from the holders, if nothing is short and it has room to spare. The simulator's tests are
`the_witness_gets_a_spare_copy_of_each_uncollected_result` and `a_new_result_gets_its_spare_copy_within_seconds`. Deposits from before this release are noted only when compaction renews them.

**Cost.** Half as much disk again for those results, and a survey every 10 s of a worker that is busy with keyed jobs. A mirror
begins at most four of those a second, so with over 40 such workers each waits longer.

**What is left.** The script strikes a new cluster after 15 s. A mirror waits 10 minutes after a start or a move, which leaves that time
to repairs. Several scripts keep a witness through it to test handovers, and would need another way to get one.
