# The all-clear is given while a node's disk is dead or hangs

**Found by** a model that tested the core.

**How it showed.** An idle node's disk died, and `relay status` still said that the next disk could go. The host replaced another. A left
reagent then ended `unknown`, and a queued one `interrupted`. A disk that hung under load got the all-clear too.

**Cause.** A mirror answered the census from memory, which proves only that its process lives. It answered a former member's survey in
the same way, so a drain could drop a copy on the word of disks that had synced nothing.

**Fix.** A *probe* rewrites the log's mark and syncs it. An all-clear needs a probe of every disk that began after the question, and a
former member gets a list of holdings only after one. A dead disk thereby stops its node. Probes share their syncs, and an idle cluster
that nobody asks makes none, which is why they are not on a timer. `stop --wait` and `retire` needed no change: their proof ends with a commit.

**Test.** `testing/regressions/hosting/the-all-clear-is-given-while-a-nodes-disk-is-dead-or-hangs.py`, and the simulator's
`a_drain_counts_no_disk_that_hangs`.

**Cost.** Each all-clear takes a sync on every node, and there is none while a sync takes over 2 s.

**Limits.** The metric is still the last count, and starts no probe. A node of an earlier release answers without one. A `blobs/` folder
on a volume of its own is not probed.
