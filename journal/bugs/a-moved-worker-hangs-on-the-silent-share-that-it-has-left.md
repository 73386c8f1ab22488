# A moved worker hangs on the silent share that it has left

**Found by** a model that tested the runner's fixes.

**How it showed.** After a restart, a finished job stayed `accepted` and a new one `pending`.

**Cause.** The search for a job without a live shim opens each former run folder, with no deadline.

**Fix.** The search passes over a silent folder if the job is proven to have started in the present one. Any other job's output may be there, so it still waits.
That proof does not outlast a reboot.

**Cost.** Such a start waits 2 s.

**Test.** `testing/regressions/limits/a-moved-worker-hangs-on-the-silent-share-that-it-has-left.py`.
