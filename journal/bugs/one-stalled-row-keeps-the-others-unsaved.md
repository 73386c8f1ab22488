# One stalled row kept other workers' rows unsaved

**Found by** a model that reviewed the fixes to the client.

**How it showed.** With one lab switched off, `batch --out --wait 5s` saved none of a healthy worker's six results, at
every repeat, and said that this worker was not sending.

**Cause.** [An earlier fix](a-sheet-overruns-its-wait-for-each-large-row.md) noted a stall once for the whole sheet.

**Fix.** It is noted for each worker, and a row that is skipped says so.

**Cost.** Each silent worker can add some 4 to 10 s past `--wait`.

**Tests.** `testing/regressions/client/one-stalled-row-keeps-the-others-unsaved.py`.
