# A job that was seen running stays so once it is dropped

**Found by** a model that tested the clients.

**How it showed.** A colleague, or a second machine with a keyless job, looked at it while it ran, and next asked over
7 days later. `wait` never ended, and the second machine could not cancel it or rotate its key.

**Cause.** The worker's "missing" is a hint. Only the home that made the request, or its user with a key, can get a
signed answer.

**Fix.** Open. The hint cannot end the job, since a worker also gives it to a reader who has lost access, and after a
restore. The worker would have to sign a statement about a receipt that is shown to it, which is a new exchange. It is
expected to fail.

**Test.** `testing/regressions/client/job-seen-running-is-running-for-ever.py`.
