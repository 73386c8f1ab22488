# Collecting an older job lifted the guard of a newer

**Found by** a model that tested the command line.

**How it showed.** Of two replicates, the second was never saved. Once both were history, a repeat started a third run.

**Cause.** History gives the job whose end was heard last, which was the older one.

**Fix.** `--again` retires the jobs whose place it takes, in the commit that saves it. Their ends then leave nothing for history
to find. See [the rule](../what-a-user-was-given.md).

**Test.** `testing/regressions/client/collecting-an-older-job-lifts-the-guard-of-a-newer.py`. The story is
`an_older_replicate_that_ends_last_does_not_hide_a_newer`.
