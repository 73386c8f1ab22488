# A node's empty replacement stays down if the old machine runs 10 s longer

**Found by** a model that tested the fixes to clocks and the relay.

**How it showed.** It was called a twin, and refused every later start.

**Cause.** [Our fix](a-clone-with-the-same-url-never-stops.md) took every namesake for a clone.

**Fix.** A node that has never joined only waits.

**Cost.** It serves only once the old machine is off.

**Test.** `testing/regressions/hosting/a-nodes-replacement-stays-down-if-the-old-machine-still-runs.py`.
