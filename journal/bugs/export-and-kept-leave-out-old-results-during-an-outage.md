# `export` and `kept` left out old results during an outage

- **Found by.** A model that tested the operator's tools.
- **How it showed.** Three uncollected results became a week old while the relay was down. Both lists were then empty.
- **Cause.** Compaction moves a job to a new entry at once, so a committed outcome passed for an uncommitted one.
- **Fix.** A job remembers the entry that first set its phase. An export ends with the jobs that are being carried.
- **Cost.** Eight bytes of memory for each job. An export that meets a compaction can still list a job twice.
- **Tests.** `testing/regressions/operator/export-and-kept-leave-out-old-results-during-an-outage.py`.
