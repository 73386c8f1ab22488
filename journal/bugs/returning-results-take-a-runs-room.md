# After a recovery, returning results took the room of a reagent

**Found by** a model that tested large results.

**How it showed.** The empty disk looked free, a run started, and the retained results filled the disk under it.

**Cause.** Repairs were outside the account of space.

**Fix.** The blob store reports the bytes that are still to come back, and they count as promised. Until its first
report, the worker assumes that it has none of its blobs.

**Cost.** If they do not fit on the new disk, nothing starts, and `status` says so.

**Tests.** The story `no_job_starts_into_room_that_returning_blobs_need`, and
`testing/regressions/results/recovered-worker-starts-into-room-that-repairs-take.py`.
