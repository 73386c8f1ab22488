# Python waited for good for a mistyped ID

**Found by** a model that reviewed the fixes to the client.

**How it showed.** In a home that also named a retired worker, `wait` with no `timeout` never returned.

**Cause.** [An earlier fix](a-silent-worker-gives-no-such-job.md) asked a silent worker without end, even if nothing said
that the job was its own.

**Fix.** With no limit, a search among several workers stops asking after 30 s, and raises `Unreachable`.

**Cost.** So does a search for a true ID from another machine, if its worker is off for longer. `WORKER/KEY`, a
`timeout`, and a job that the home knows are not affected.

**Tests.** `testing/regressions/connectors/python-waits-for-good-for-a-mistyped-id.py`.
