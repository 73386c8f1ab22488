# A silent worker was taken to have no such job

**Found by** models that tested the client, the connectors and recorded histories.

**How it showed.** On a second machine, a running job's ID gave `no_such_job` while its worker restarted. Python's
`wait` gave up in an outage.

**Cause.** The lookup gave the same answer for silence as for "missing", and ran once, outside the wait. Likewise,
silence about who shared a job meant that it was the user's own.

**Fix.** `no_such_job` needs every named worker's word, and otherwise the code is `unreachable`. Python's waits, and
`wait` and `fetch` with `--wait`, ask until their limit. A job's owner can be unknown, and then names no key. A cancel
by ID is still saved for such a job, since a worker ignores a colleague's.

**Cost.** While any named worker is off, a mistyped ID takes 10 s to fail, and Python's `wait` with no `timeout` takes
[longer](python-waits-for-good-for-a-mistyped-id.md).

**Tests.** `a_silent_worker_is_not_taken_to_lack_a_job`,
`testing/regressions/client/silence-is-reported-as-no-such-job.py`,
`testing/regressions/history/a-silent-worker-gives-no-such-job.py`,
`testing/regressions/connectors/python-wait-gives-up-in-an-outage.py`.
