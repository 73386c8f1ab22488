# Nodes whose slow clocks are put right expire an absent worker's left jobs

**Open.** Found by a model that tested the core and its clocks.

**How it showed.** The nodes gained 2 hours while the worker was off. It refused a job that had just been left for an hour.

**Cause.** A start takes the mirrors' gain for time gone by.

**Towards a fix.** A worker whose own clock was 2 hours fast, and was put right while it was off, sees exactly the same. Capping the gain would run its expired requests, so the refusal stays.

**Test.** `testing/regressions/core/nodes-whose-slow-clocks-were-put-right-void-left-jobs.py` is expected to fail.
