# No mirror served a result if its worker stopped just as it compacted

**Found by** a review, which accepted it as a price, and by the simulator's seed 3018232 at b0777545.

**How it showed.** With the worker off, both holders had the result and refused it. In that seed, their lists of readers
were dated by entry 26, and their logs began at 76.

**Cause.** A mirror serves no blob whose list is older than its log. Compaction sent the new lists and the trim at once,
on different lanes.

**Fix.** The trim waits until the members that are up have confirmed the new lists.

**Cost.** A worker with large results takes one more commit and round trip for each trim. It trims anyway after 60 s, so
that the journal stays bounded while the bulk lane is down. A holder that misses that minute still refuses the result
until the worker is back.

**Tests.** `a_worker_that_stops_just_as_it_compacts_leaves_its_results_served`. The seed tells another story by now.
