# A worker that met another cluster stalls with no warning

**Found by** the developers, and reproduced on real processes by a model.

**How it shows.** A new worker's URL led to another cluster at first, and then to its own. Jobs stayed pending, and its
log said only that it was connected. `worker status` showed a mirror as unreachable.

**Cause.** The worker took the other cluster's mirror as its member. A member that the relay does not list is not taken
for lost, since a new node lists only itself.

**Fix.** After 10 s, the log and `worker status` name the members that the relay does not list, and `--declare-dead`. The
worker still waits for that word, since the other cluster may be the right one.

**Test.** `testing/regressions/operator/worker-that-met-another-cluster-stalls-in-silence.py`.
