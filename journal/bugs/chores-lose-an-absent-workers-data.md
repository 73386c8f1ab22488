# Chores by the guide lose the data of a worker that is off

**Found by** a model that ran a relay by the hosting guide. Release 0.4.0 has it.

**How it shows.** With a worker off, the host replaces two disks in turn, or retires three nodes, each after the all-clear. The
worker's results cannot be fetched and its queue ends `interrupted`. If its own disk then fails, results and spent keys are lost,
and a reagent can run twice.

**Cause.** The all-clear covered only the registers and left requests.

**Fix.** The mirrors take [a census](../all-clear.md) of their journals, and withhold the all-clear until they have
[handed over](../mirrors-act-alone.md) each one that is short.

**Tests.** `testing/regressions/relay/chores-lose-an-absent-workers-data.py`, and the simulator's `story/chores.rs`.
