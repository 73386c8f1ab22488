# A cancelled duplicate hides a row's real job

**Open.** Found by a model that tested the client's fixes.

**How it showed.** In a synchronised home, `batch --resume` showed a keyless row that had run as cancelled and unstarted.

**Cause.** `Book::reach` ranks any cancel above a pending job, and level with one that ran. [Our fix](a-laptops-unsent-rows-run-again-after-the-desktops-jobs-have-arrived.md) brought one of its two cases, and stays because the old bug was a second run.

**Towards a fix.** None was tried. A job that started, or still may, should outrank a cancel of another request.

**Test.** `testing/regressions/client/a-cancelled-duplicate-hides-a-rows-real-job.py` is expected to fail.
