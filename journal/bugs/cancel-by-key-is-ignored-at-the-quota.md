# At the quota, a cancel by key did nothing

**Found by** a model that tested the core of 0.3.0.

**How it showed.** With the institute at its `--storage`, `cancel w/FC1` from a second machine stayed `pending`, with
"the worker's queue is full". The reagent ran once there was room.

**Cause.** The cancel is an alias of the job, and an alias was recorded only with room to spare.

**Fix.** A cancel's alias may use the room that is kept for ending jobs, as other cancels do. A plain repeat still
waits, but names the full disk.

**Tests.** `testing/regressions/core/cancel-by-key-is-ignored-at-the-quota.py`.
