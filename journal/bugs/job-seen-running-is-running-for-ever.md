# A job that was seen running stays so once it is dropped

**Found by** a model that tested the clients.

**How it showed.** A colleague, or a second machine with a keyless job, looked at it while it ran, and next asked over
7 days later. `wait` never ended, and the second machine could not cancel it or rotate its key.

**Cause.** The worker's "missing" is a hint. Only the home that made the request, or its user with a key, can get a
signed answer.

**Fix.** The hint cannot end the job, since a worker also gives it to a reader who has lost access, and after a restore.
So the home submits the job's request, as the home that made it would, and the worker signs `unknown` for one that is
older than its records, whoever shows it. The home waits until the request's deadline has passed or the epoch has changed,
so that a look from a second machine cannot start the job on a worker that went back.

**Tests.** `testing/regressions/client/job-seen-running-is-running-for-ever.py`, and the worker's story
`a_colleagues_request_brings_a_statement_only_once_its_job_is_dropped`.
