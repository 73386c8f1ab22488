# A finished analysis was withheld for a colleague's reagent

- **Found by.** A model that tested fleets.
- **How it showed.** After a restart with the coordinator off, a job that had succeeded showed as `accepted`.
- **Cause.** A start withheld every job under a key that was in doubt.
- **Fix.** It withholds what a running worker does: a shared key's job that ended unstarted.
- **Tests.** `fleet/a-finished-analysis-is-withheld-for-a-colleagues-reagent.py`.
- **Cost.** None.
