# A home gave what it had saved for a key's present state

**Found by** models that tested 0.6.0, on real processes.

**How it showed.** `cancel --leave` and `jobs` said "it never will" of reagents that another machine had replaced and run, and so did every command while the worker was
off. A sheet went on showing a failure that had been retried. `cancel --queued` said "left running" of a job that had failed.

**Cause.** A saved outcome was enough for those words, and only some commands asked first. Silence counted as "no replacement".

**Fix.** Such a job has `may_be_replaced` until `confirm_key` has the worker's own word, so a path that does not ask says less. A repeat asks who has the
key of a failure, after a look at the sheet's open rows, and a set of cancels asks about the jobs that it spared.

**Cost.** One more question for each such job. While its worker is off, nothing says that a reagent may go elsewhere, which the client already refused to do.

**Tests.** In `testing/regressions`: `client/a-set-of-cancels-with-leave-says-never-will-of-a-used-reagent`, `client/cancel-queued-says-left-running-of-a-job-that-has-failed`,
`client/never-will-is-said-while-a-replacement-waits`, `client/a-repeat-shows-an-old-failure-if-the-home-last-saw-the-job-open` and `limits/a-home-shows-a-failure-that-another-has-retried`.
