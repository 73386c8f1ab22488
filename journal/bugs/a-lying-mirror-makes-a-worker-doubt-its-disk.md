# A lying mirror made a worker take its intact disk for an old one

**Found by** the simulator's seed 41011424 at 3359566a, which a model traced.

**How it showed.** After a power cut, a worker signed `unknown` for a job that it had accepted and started. Its disk was intact, so the job
should have ended `interrupted`.

**Cause.** A worker concludes that its disk has gone back when a mirror has an entry of a later term than the disk had bid for when it was opened.
This one won a term, and was outbid before it could commit. A lying mirror then claimed a better log, and sent back the first entry of that very
term. The worker took its own entry for proof. When two mirrors were then lost, it believed that they might hold an outcome that it had forgotten.

**Fix.** An entry that the log already holds proves nothing about the disk.

**Test.** The journal's `a_worker_that_is_sent_its_own_entries_does_not_take_its_disk_for_old`.
