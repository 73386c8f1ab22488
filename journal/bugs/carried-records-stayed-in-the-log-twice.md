# What compaction had carried stayed in the log twice

**Found by** CI, where `promises/far-deadlines-grow-the-journal-for-good` failed with 61 kB for its limit of 50 kB.

**How it showed.** The IDs of 500 dropped cancels were carried on day 16. The originals went on day 17, on day 18 or later.

**Cause.** A compaction that met no job, and carried under 64 KiB, trimmed only once 24 entries could go. That saves an idle worker
a trim's entry, and how soon it happened depended on timing.

**Fix.** It also trims once it has carried more than that entry takes.

**Test.** `what_is_carried_of_dropped_jobs_is_not_kept_twice`, and that script.
