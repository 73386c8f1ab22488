# The go-ahead for a disk ignored a left job that a running worker had yet to accept

**Found by** a model that tested operators' tools.

**How it showed.** A worker came on, and changed its mirrors while a left job waited for its inputs or for room. Every node
gave the go-ahead, the host replaced the disks or retired the only node, and the job was lost.

**Cause.** A mirror took its items to [depend on](a-left-job-is-lost-with-disks-replaced-in-turn.md) the worker's present
members, and on none once it was retired. But no newcomer gets a copy of an item.

**Fix.** At first each item was stored with the members of its time, and held their disks until it was dropped. Newcomers now
[get a copy](../mirrors-act-alone.md), and the all-clear waits for that.

**Tests.** `a_left_job_keeps_its_disks…` in the simulator, and `testing/regressions/operator/go-ahead-for-a-disk-loses-a-left-job.py`.
