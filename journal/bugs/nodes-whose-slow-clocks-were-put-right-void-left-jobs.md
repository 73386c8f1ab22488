# Nodes whose slow clocks are put right expire an absent worker's left jobs

**Found by** a model that tested the core and its clocks.

**How it showed.** The nodes gained 2 hours while the worker was off. It refused a job that had just been left for an hour.

**Cause.** A start takes the mirrors' gain for time gone by.

**Why it stays.** A worker whose own clock was 2 hours fast, and was put right while it was off, sees exactly the same. Capping the gain would run its expired requests.
The job never ran, and its key is free. If the worker saw the nodes' clocks go back, [their correction is not counted](../worker-time.md).

**Test.** `testing/regressions/core/nodes-whose-slow-clocks-were-put-right-void-left-jobs.py` checks that the refusal is signed, that a repeat runs once, and that a job which was left for longer runs.
