# A job that is confirmed as left never runs

**Found by** the models that fixed left jobs, and reproduced on real processes by another.

**How it shows.** `submit --leave` exited with 0, and nothing ran. The user's access had been ended and given again
since the home saved its card; or the worker had refused the same request unheard, and was off again; or two of three
nodes then lost their disks.

**Cause.** The mirrors take a request without knowing its grant or an earlier refusal, and the worker later drops or
refuses it. A worker that finds most mirrors gone begins a new epoch, in which no left request runs.

**Fix.** The first is [fixed](a-job-is-left-under-an-ended-grant.md). So is [the second](a-refused-job-is-left-again.md). The third
cannot safely run, and now [gets a signed answer](a-left-job-is-lost-with-two-disks.md).

**Tests,** in `testing/regressions/`:

- `connectors/left-job-gets-no-answer-after-two-disks.py`
