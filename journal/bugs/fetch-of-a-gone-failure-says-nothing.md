# `fetch` of a failed job whose result was gone saved nothing, with no error

**Found by** models that tested the client and recorded histories.

**How it showed.** It exited with 10, as after a good download, and advised the same command. A small result that the
home still had was not saved either.

**Cause.** A failed job counted as having no result once that had expired, unless its output was short text.

**Fix.** Every job that had a result is saved, or fails with `expired` or `deleted`.

**Cost.** With `--out`, such a job exits with 1, not 10.

**Tests.** `testing/regressions/client/fetch-of-an-expired-failure-saves-nothing.py`,
`testing/regressions/history/fetch-of-a-deleted-failed-result-says-nothing.py`.
