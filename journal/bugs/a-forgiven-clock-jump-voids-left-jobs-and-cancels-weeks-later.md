# A forgiven jump of a worker's clock expires left jobs weeks later

**Found by** a model that tested the core and its clocks.

**How it showed.** The clock was 30 days ahead for a moment. 24 days later, a laptop with a card from before that left a job, which was refused as expired. [Its cancel](a-misdated-left-cancel-spares-a-queued-reagent.md) is now obeyed.

**Cause.** Once true time nears where the jump landed, a deadline from an old card looks like an expired one from a new card.

**Fix.** A step that only the worker's clock shows [no longer enters worker time](../worker-time.md), so all cards have one dating.

**Cost.** While the clock is wrong, requests wait.

**Test.** `testing/regressions/core/a-forgiven-clock-jump-voids-left-jobs-and-cancels-weeks-later.py`.
