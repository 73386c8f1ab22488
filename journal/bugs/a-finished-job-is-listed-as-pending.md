# `jobs` called a finished job pending after its command was repeated

**Found by** a model that checked a record of clients' requests.

**How it showed.** A second machine fetched a job, did other work, and repeated the job's command. From then on `jobs`
showed it as pending, and `resume` did not clear that.

**Cause.** The repeat's alias was in the newest segment and the job itself in history. Loading the alias made an empty
entry for the job, which counted as open and was carried forward.

**Fix.** Listing, resuming and rolling first read such an entry's history. That also mends homes that have one already.

**Cost.** None.

**Tests.** `testing/regressions/history/jobs-calls-a-finished-job-pending.py`.
