# A wait across `rotate-key` never ended

**Found by** a model that tested the connectors.

**How it showed.** `run` and Python's `wait` went on calling a job that had succeeded "running".

**Cause.** The identity was checked only as a call began, and workers do not answer the old one.

**Fix.** A client that waits checks it once a second, and ends its waits with an error that names the job.

**Cost.** The user must wait again, with a new command or client.

**Tests.** `testing/regressions/connectors/a-wait-across-rotate-key-never-ends.py`.
