# An expired request ran after a restart with a slow clock

**Found by** a model that tested the promises.

**How it showed.** A worker was restarted with its clock 5 minutes slow, and accepted a request 30 s after its deadline.

**Cause.** Worker time went on from the last reading in the journal, which could be an hour old, and counted nothing for
the time off.

**Fix.** The journal says how far worker time leads each mirror's clock. A start moves worker time forward to what most
of those clocks imply. A stop also saves a reading.

**Cost.** If most mirrors' clocks jump ahead while a worker is off, requests that wait for it expire early. If they lose
as much time as the worker's does, as on one machine, the time off is still not counted. Nor is it on
[one mirror's word alone](a-nodes-wrong-clock-expires-left-jobs.md), past 15 minutes.

**Tests.** The story `a_request_stays_expired_for_a_worker_that_returns_with_a_slow_clock`, and
`testing/regressions/promises/restart-with-a-slow-clock-runs-an-expired-request.py`.
