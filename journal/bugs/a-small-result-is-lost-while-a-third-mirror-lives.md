# A small result is lost while a third mirror lives

**Open.** It is now so only in about a result's first hour. Found by the developers.
`testing/regressions/limits/a-small-result-is-lost-while-a-third-mirror-lives.py` shows it.

**How it shows.** The worker and both holders lose their disks. The witness rebuilds the worker, without the result.

**Cause.** Only large results got a spare copy, however many months a small one waited.

**What is mended.** The witness notes each withheld result that a deposit points at, which every keyed one has. Its hourly survey
fetches them from the holders, if nothing is short and it has room to spare. The simulator's test is
`the_witness_gets_a_spare_copy_of_each_uncollected_result`. Deposits from before this release are noted only when compaction renews them.

**Cost.** Half as much disk again for those results.

**What is left.** The script strikes after 15 s. A copy that soon needs a fetch for each deposit, also in a flood. Several other scripts
keep a witness for longer than that to test handovers, and would need another way to get one.
