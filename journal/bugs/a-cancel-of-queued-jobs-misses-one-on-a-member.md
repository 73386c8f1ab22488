# A cancel of queued jobs missed one that waited on a pool's member

`--cancel --queued` asks the runner for launches that no slot has taken, and cancels those that come back. A pool asked its members for
jobs back only after a pause or the end of a grant. So a job that waited on a busy member stayed `accepted`, and ran once a slot was free.

The pool now also asks for every job back that a set of cancels holds. A member hands back only what has not started, so running jobs
are still spared. The test is in `testing/regressions/pool/jobs-work-as-on-a-worker.py`.
