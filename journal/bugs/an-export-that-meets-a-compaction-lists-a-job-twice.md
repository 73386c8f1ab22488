# An export that met a compaction listed jobs twice

- **Found by.** The model that fixed exports during an outage.
- **How it showed.** 30 jobs had 44 rows.
- **Cause.** An export reads the journal in parts, and compaction moves a job to its end.
- **Fix.** The command keeps each job's first row.
- **Cost.** None.
- **Tests.** `operator/an-export-that-meets-a-compaction-lists-a-job-twice.py`.
