# A hung share in a task's `PATH` holds a job, which cannot be cancelled

**Found by** the model that fixed [hung shares beside a worker](a-hung-share-beside-the-worker-stops-every-job.md), and
reproduced on real processes by another.

**How it shows.** The job was `running`, with no reason for its wait, 25 s after a cancel.

**Cause.** The search for the program blocks on the share, and its shim waits with it.

**Open.** The search could have a limit, as the look at mount points has.

**Tests,** in `testing/regressions/`, which are expected to fail:

- `field/hung-share-in-path-holds-a-job-for-good.py`
