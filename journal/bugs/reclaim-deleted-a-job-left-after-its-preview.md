# `reclaim` deleted a job that was left after its preview

**Found by** a model that tested the operator's tools.

**How it showed.** A user left a job between the host's preview and the confirmation. The old code was taken, and the job
never ran.

**Cause.** The code covered the log's end and the blobs, but not the left items.

**Fix.** It covers the newest left item too.

**Cost.** If anything is left for the worker, a restart of the node voids the code.

**Tests.** The story `a_job_that_is_left_after_the_preview…`;
`testing/regressions/operator/reclaim-deletes-a-job-left-after-its-preview.py`.
