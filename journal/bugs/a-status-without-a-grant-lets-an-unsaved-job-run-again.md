# A `status` without a grant let an unsaved job run again

- **Found by.** A model that tested the client.
- **How it showed.** `run --out` failed to save a job without a key. After a `status` while its user had no grant, the repeat ran
  it again.
- **Cause.** The worker's unsigned `Missing`, which any stranger gets, counted as the result's end, so showing the state was
  enough.
- **Fix.** It counts only where the job shows as expired, which takes 7 days.
- **Cost.** None.
- **Tests.** `client/a-status-without-a-grant-lets-an-unsaved-job-run-again.py`.
