# A moved worker hangs on the silent share that it has left

**Open.** Found by a model that tested the runner's fixes.

**How it showed.** After a restart, a finished job stayed `accepted` and a new one `pending`.

**Cause.** By reading: the search for a job without a live shim opens each former run folder, with no deadline.

**Towards a fix.** None was tried. The search could pass over a folder that does not answer, once the present one has the job's exit.

**Test.** `testing/regressions/limits/a-moved-worker-hangs-on-the-silent-share-that-it-has-left.py` is expected to fail.
