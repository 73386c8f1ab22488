# A hung share in a task's `PATH` holds a job, which cannot be cancelled

**Found by** the model that fixed [hung shares beside a worker](a-hung-share-beside-the-worker-stops-every-job.md), and
reproduced on real processes by another.

**How it shows.** The job was `running`, with no reason for its wait, 25 s after a cancel.

**Cause.** The search for the program blocks on the share, and its shim waits with it.

**Fix.** The task's own process searches, just before its exec, so a cancel or the timeout ends it. The search for a
reason, after a start that failed, has a limit of 2 s.

**Cost.** The job still waits for the share, as a shell would. Skipping that folder could start another program.

**Test.** `testing/regressions/field/hung-share-in-path-holds-a-job-for-good.py`.
