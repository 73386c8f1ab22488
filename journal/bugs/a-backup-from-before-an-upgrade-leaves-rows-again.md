# A backup from before an upgrade left a sheet's rows again

**Found by** a model that reviewed the workers' memory of rows.

**How it showed.** A home was restored from before its worker's upgrade, and left a sheet while that worker was off. Every row ran a second time.

**Cause.** 0.5.0 refuses a request that names a row, so the client names one only if the card allows it. The saved card was 0.5.0's.

**Fix.** A worker's policy now says that it knows rows, and its mirrors repeat that when they are located. A client asks them if its card lacks that word and
the worker is silent. A mirror that lies can cause only a refusal, or what happened before. Always naming the row would have been simpler, but a sheet
that is left for a worker on 0.5.0 would then be refused after its user had gone home.

**With nobody in reach** the rows still ran again. The client now names them then, since nothing can be left and its user is still there. A worker that is truly of 0.5.0
refuses them, and the next run of the sheet sends them without names.

**Tests.** `testing/regressions/client/a-backup-from-before-an-upgrade-leaves-rows-again.py`, and `a-backup-from-before-an-upgrade-saves-rows-again-offline.py` beside it.
