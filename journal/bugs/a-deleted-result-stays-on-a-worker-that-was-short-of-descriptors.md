# A deleted result stayed on a worker that was short of descriptors

**Found by** a model that lowered a worker's limit on open files.

**How it showed.** A job's files were still in the run folder after `delete`, and a restart moved them to `left`.

**Cause.** `Runner::discard` only warned of an error, and nothing tried again.

**Fix.** The sweeper repeats a discard or a rescue that has failed for a fault that may pass, after 1 s and then up to every 30 s.

**What is left.** After a crash before the retry, a deleted outcome no longer proves that the folder may go, so it is left to the owner.

**Test.** `runner/a-deleted-result-stays-on-a-worker-that-was-short-of-descriptors`.
