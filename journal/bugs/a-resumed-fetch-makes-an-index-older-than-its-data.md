# A repeated fetch makes an index older than its data, if the index already had its name

**Open.** Found by a model that tested the real programs. `testing/regressions/client/a-resumed-fetch-makes-an-index-older-than-its-data.py` shows it.

A task writes `ref.fa` and then `ref.dict`. Ctrl-C stops `fetch` while the files are getting their names, or the user loses `ref.fa` alone. The repeat
exits with 0, and the index is now 1 to 4 s older than its data, which is what keeping the order is meant to prevent. Both cases fail 3 of 3.
The controls pass 2 of 2.

**Cause.** `Staging::finish` (crates/archive/src/staging.rs) passes only the new files to `date`, which puts them at the present time.

**Lead.** If any file is in place, date each new one just before the earliest file in place that has a higher rank. That touches no file that is there.
