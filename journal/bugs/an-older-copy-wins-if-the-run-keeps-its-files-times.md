# An older copy won if the run kept its files' times

- **Found by.** A model that reviewed the fix for [two copies of a job](../two-copies-of-a-job.md).
- **How it showed.** A worker was moved while its task ran `rsync -a`. The run was then cut short, and one of five lanes
  was delivered.
- **Cause.** The copy with the newest file won, and the older one had caught a draft that was dated now.
- **Fix.** The shim's stamp counts too, and a larger copy that loses is always kept.
- **Cost.** None.
- **Tests.** `testing/regressions/runner/an-older-copy-wins-if-the-run-keeps-its-files-times.py`.
