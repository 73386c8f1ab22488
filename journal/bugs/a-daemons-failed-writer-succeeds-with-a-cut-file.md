# A daemon's failed writer left a cut file in a success

**Found by** a model that reviewed the fixes to the runner.

**How it showed.** With `daemons = ["R"]`, an exporter outlived R and was killed. The job succeeded with 4 of 10 rows.
No release had this.

**Cause.** The first [fix for daemons' children](a-daemons-child-fails-the-job.md) covered each that no look had caught
with a result open. So a look granted a success, and an appender is never caught.

**Fix.** Of the children that outlive a daemon, only `sleep` is covered.

**Cost.** Any other needs its own name in `daemons`.

**Tests.** `each_ending_succeeds_only_if_its_work_is_whole`, and
`testing/regressions/runner/a-daemons-failed-writer-succeeds-with-a-cut-file.py`.
