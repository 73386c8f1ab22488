# A repeated `--replace` replaced the job that it had followed

**Found by** reading, and then shown on real processes.

**How it showed.** The command found the key's job open, and gave it. That job failed, and the same command then ran the analysis again.

**Cause.** Following a job left no trace.

**Fix.** The command saves a request that replaces nothing, and becomes that job's alias. A home that has one replaces the job only by its ID.
Another home has no such trace, so [the worker keeps one too](another-home-replaces-a-followed-job.md).

**Tests.** `a_command_that_followed_an_open_job_does_not_replace_it_when_repeated`.
