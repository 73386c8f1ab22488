# After `--retry-failed` is cut short, the advised command drops the keyed rows that were unsent, and calls a step a `conflict`

**Open.** A model found it on the real programs. Its script has the same name, and the fix below is only proposed.

**Kind:** wrong answer

**Needs:** one ordinary fault

**Promise:** SHEET-11: each failed row and its dependent steps get one new job. The guide: leave the option out "when you only want to go on waiting".

**Shows:** The worker is off for a moment. `batch --retry-failed --wait 5s` says "3 rows get new jobs", and then "the same command without --retry-failed resumes". That command retries only the first row. The two with large inputs show their old failures, as if the retry had failed. A keyed step gets `conflict (the input files differ)` and exit code 16, although nobody changed the sheet. Giving the option again also reruns the rows whose retry has failed meanwhile. Every run failed.

**Cause:** `Series::join` (sheet/series/mod.rs) records the retries of keyless rows only. For keyed ones, `Replace::Job` lives in memory until `send::in_turn` reaches the row.

**Fix:** Record the chosen keyed failures with the run, so that a plain repeat sends them. That would also give `batch --cancel` something to cancel.
