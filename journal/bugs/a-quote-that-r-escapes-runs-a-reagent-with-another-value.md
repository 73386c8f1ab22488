# A quote that R had escaped ran a reagent with another value

**Found by** a model that tested the clients.

**How it showed.** `write.table` puts a backslash before a quote in a value. The row ran with neither the meant value nor the written one.

**Cause.** The CSV reader joins whatever follows a closing quote to the cell.

**Fix.** Such a cell is an error.

**Test.** `testing/regressions/client/a-quote-that-r-escapes-runs-a-reagent-with-another-value.py`.
