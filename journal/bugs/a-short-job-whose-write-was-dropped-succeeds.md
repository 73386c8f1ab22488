# A short job without `require_key` succeeds with zeros after a dropped write

**Open.** Found by a model that reviewed the exceptions in the guarantees. `testing/regressions/limits/a-short-job-whose-write-was-dropped-succeeds.py` shows it.

The disk drops a write, another program syncs that file and so takes the error, and the job ends within 5 s.

**Cause.** Only `syncfs` then still tells of it, and [such jobs are spared that](a-write-dropped-in-a-jobs-first-seconds-succeeds.md).

**What was weighed.** Setting `SYNC_AFTER` to zero would end it. Every small job with a file would then wait for all that its neighbours
have written, such as a result of 2 GB, which small jobs are promised not to do. We know of no call that asks for the error without the sync.
