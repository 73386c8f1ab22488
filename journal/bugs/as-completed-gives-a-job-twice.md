# `as_completed` gave a job twice

- **Found by.** A model that read the code as a tester. The one that fixed it wrote the script.
- **How it showed.** Two requests under two spellings of a key led to one job, which came once for each.
- **Cause.** It followed requests, and not jobs.
- **Fix.** It passes over a job that it has given.
- **Cost.** None.
- **Tests.** `connectors/as-completed-gives-a-job-twice.py`.
