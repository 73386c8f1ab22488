# A job succeeded although the kernel had killed its producer for lack of memory

**Found by** a model that read the open bugs against the code.

**How it showed.** Under the shipped units, the kernel killed the first half of `producer | gzip`. The script exited with 0, and the job succeeded with no note.

**Cause.** The script's shell reaps its own children, so the shim never sees how they end.

**Fix.** [Each slot has a cgroup](../slot-cgroups.md), and a job fails if that cgroup's count of kills rose while it ran.

**Tests.** `testing/systemd/run.py`, the simulator's ending `ProducerIsKilledForMemory`, and the mutant `kill-for-memory-ignored`.
