# A sheet with small files needed up to 400 KiB a row

**Found by** a model that tested the client.

**How it showed.** 1,000 rows with inputs or results of 90 kB peaked at 400 and 316 MiB, where the reference says 8 more than none.

**Cause.** All rows with inline inputs were submitted at once. The book kept each input twice and each outcome once, and an index
was made by reading its whole segment into memory.

**Fix.** [Large bodies are read on demand](../large-bodies-in-a-home.md), segments are scanned in parts, and past a sheet's
first 2 MiB of such inputs, rows are saved eight at a time.

**Test.** `testing/regressions/client/sheet-needs-400-kib-a-row.py`.
