# The advice to say `--again` reran a sheet's keyless rows

**Found by** a model that tested the clients.

**How it showed.** After a grant was renewed, `batch --leave` advised `--again`. That reran a finished wash, and did not
help the reagent that it was meant for.

**Cause.** The message was written for one job. In a sheet, that option [is for the keyless rows](advice-for-a-keyless-row-spends-a-reagent-on-a-second-worker.md).

**Fix.** After a new grant, the advice is to wait for the refusal and repeat the command. After a new epoch, it is to run
that row by itself.

**Test.** `testing/regressions/client/advice-to-say-again-reruns-a-sheets-keyless-rows.py`.
