# A cancelled duplicate hides a row's real job

Found by a model that tested the client's fixes.

**How it showed.** In a synchronised home, `batch --resume` showed a keyless row that had run as cancelled and unstarted.

**Cause.** `Book::reach` ranked any cancel above a pending job, and level with one that ran. [Our fix](a-laptops-unsent-rows-run-again-after-the-desktops-jobs-have-arrived.md) brought one of its two cases.

**Fix.** A job that was left, or may have run, outranks a cancelled one that is not known to have started.

**Test.** `testing/regressions/client/a-cancelled-duplicate-hides-a-rows-real-job.py`.
