# A jump of the clock during an outage is never forgiven if the worker then restarts

**Found by** a model that tested the core and its clocks.

**How it showed.** A job that was left for 7 days was refused as expired at once.

**Cause.** The reading with the jump was saved without a quorum, but its skip waited for one, in memory.

**Fix.** The skip is recorded at once.

**Cost.** None. A restart before the clock is put right still keeps the jump.

**Test.** `testing/regressions/core/a-clock-jump-during-an-outage-is-never-forgiven-after-a-restart.py`.
