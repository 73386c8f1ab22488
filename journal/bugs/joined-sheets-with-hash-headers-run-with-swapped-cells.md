# Joined sheets with `#` headers ran with swapped cells

**Found by** a model that tested the command line.

**How it showed.** A sample that had run under its flow cell ran again under its well.

**Cause.** The second header passed for a comment.

**Fix.** A row is checked for being a second header first.

**Test.** `testing/regressions/client/joined-sheets-with-hash-headers-run-with-swapped-cells.py`.
