# A worker that met another cluster stalls with no warning

**Found by** the developers, and reproduced on real processes by a model.

**How it shows.** A new worker's URL led to another cluster at first, and then to its own. Jobs stayed pending, and its
log said only that it was connected. `worker status` showed a mirror as unreachable.

**Cause.** The worker took the other cluster's mirror as its member. A member that the relay does not list is not taken
for lost, since a new node lists only itself.

**Open. A lead.** Warn when a quorum is missing and the relay does not list those members, and name `worker mirrors
--declare-dead`.

**Tests,** in `testing/regressions/`, which are expected to fail:

- `operator/worker-that-met-another-cluster-stalls-in-silence.py`
