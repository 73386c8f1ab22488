# Two weeks after a forgiven jump, a job from an older card is `unknown`

**Found by** a model that tested the core and its clocks.

**How it showed.** The job never ran, and was signed as older than the worker's records.

**Cause.** The floor has risen to deadlines from after the jump.

**Fix.** A step that only the worker's clock shows [no longer enters worker time](../worker-time.md), so all cards have one dating.

**Cost.** While the clock is wrong, requests wait.

**Test.** `testing/regressions/core/a-left-reagent-is-unknown-two-weeks-after-a-forgiven-clock-jump.py`.
