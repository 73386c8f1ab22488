# A sheet with small files needs up to 400 KiB a row (open)

**Found by** a model that tested the client.

**How it shows.** 1,000 rows with inputs or results of 90 kB peak at 300 to 400 MiB, where the reference says 8.

**Cause.** All rows with inline inputs are submitted at once, and the book keeps every outcome.

**Open.** No fix has been tried. The sender's window could count inline bytes.

**Test.** `testing/regressions/client/sheet-needs-400-kib-a-row.py`, which is expected to fail.
