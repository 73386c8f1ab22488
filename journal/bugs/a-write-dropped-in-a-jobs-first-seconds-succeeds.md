# A job succeeded with zeros after its first write was dropped

**Found by** a model that reviewed the exceptions in the guarantees.

**How it showed.** A thin disk dropped a job's first write, and another program synced that file. The job succeeded with 2,688,895 zeros.

**Cause.** Linux tells only one caller of a file's failed write. The shim began to watch the whole disk only after 5 s.

**Fix.** The shim opens its descriptor before the spawn, and calls `syncfs` on it at the end of every job with files that has `require_key` or ran for 5 s.
That call also reports an older failure that nobody has collected, so one more comes before a reagent is claimed. The thread is gone.

**Cost.** A reagent's start and end each wait for a sync of the disk. An older failure can interrupt one job without `require_key`,
or one that was started ahead. [Short jobs](a-short-job-whose-write-was-dropped-succeeds.md) have their own page.

**Test.** `testing/regressions/runner/a-write-dropped-in-a-jobs-first-seconds-succeeds.py`.
