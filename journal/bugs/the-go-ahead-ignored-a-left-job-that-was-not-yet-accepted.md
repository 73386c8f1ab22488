# The go-ahead for a disk ignored a left job that a running worker had yet to accept

**Found by** a model that tested operators' tools.

**How it showed.** A worker came on, and changed its mirrors while a left job waited for its inputs or for room. Every node
gave the go-ahead, the host replaced the disks or retired the only node, and the job was lost.

**Cause.** A mirror took its items to [depend on](a-left-job-is-lost-with-disks-replaced-in-turn.md) the worker's present
members, and on none once it was retired. But no newcomer gets a copy of an item.

**Fix.** Each item is stored with the members of its time, and depends on those too until it is dropped.

**Cost.** About 100 bytes an item. A second disk waits until the worker has decided what was left.

**Tests.** `a_left_job_keeps_its_disks…` in the simulator, and `testing/regressions/operator/go-ahead-for-a-disk-loses-a-left-job.py`.
