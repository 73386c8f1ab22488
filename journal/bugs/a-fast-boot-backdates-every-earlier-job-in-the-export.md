# A boot with a fast clock backdates every earlier job in the export

**Found by** a model that tested the fixes to clocks and the relay.

**How it showed.** A job ended over a year before it started.

**Cause.** [Our fix](one-wrong-boot-dates-every-later-export-a-year-ahead.md) took the present offset off all past times.

**Fix.** It takes the offset of that time, from the log's readings.

**Cost.** A job that is older than the whole log gets the log's first offset.

**Test.** `testing/regressions/core/a-fast-boot-backdates-every-earlier-job-in-the-export.py`.
