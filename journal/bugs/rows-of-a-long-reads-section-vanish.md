# Rows under `[Long_Reads]` vanished

**Found by** a model that tested the command line.

**How it showed.** Those rows, and any above `[Data]`, were neither run nor named, and `batch` exited with 0.

**Cause.** Any name that ended like one of Illumina's passed for its settings, and rows before the first section were not read.

**Fix.** Only Illumina's own names count, and not with the table's header under them. Earlier rows are checked as titles. A
property test then showed that a commented job above the header went unnamed, so that is named too.

**Test.** `testing/regressions/client/rows-of-a-long-reads-section-vanish.py`. The property is
`each_row_runs_or_is_named_or_stops_the_sheet`.
