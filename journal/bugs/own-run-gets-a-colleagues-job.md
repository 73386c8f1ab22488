# A user's own run was answered with a colleague's job

**Found by** a model that tested the clients.

**How it showed.** After `status` of a shared job, a `run` with the same key and work sent nothing, and gave that job.

**Cause.** The home asked whose a job was only while it was open.

**Fix.** An ended job answers a repeat only if it was made in this home, or by this identity. Otherwise the worker decides.

**Test.** `testing/regressions/client/own-run-is-answered-with-a-colleagues-job.py`.
