# One held reagent kept `resume` from sending any request

**Found by** a model that tested the clients.

**How it showed.** `resume` exited at once, and over a slow line had sent nothing. It advised cancelling the job that had run.

**Cause.** It returned at the first job's error, and left requests again only one after another.

**Fix.** It begins every job, waits for each, and then reports the errors. The advice names the pending job.

**Cost.** None.

**Test.** `testing/regressions/client/one-held-reagent-keeps-resume-from-sending-any-request.py`.
