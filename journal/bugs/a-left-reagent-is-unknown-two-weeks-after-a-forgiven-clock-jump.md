# Two weeks after a forgiven jump, a job from an older card is `unknown`

**Open.** Found by a model that tested the core and its clocks.

**How it showed.** The job never ran, and was signed as older than the worker's records.

**Cause.** The floor has risen to deadlines from after the jump.

**Towards a fix.** A request would have to name its card. Workers refuse a request's unknown fields, so the card must ask for that first. The floor, which keeps dropped requests from running again, would then have to hold in both datings. That was reasoned, and not built.

**Test.** `testing/regressions/core/a-left-reagent-is-unknown-two-weeks-after-a-forgiven-clock-jump.py` is expected to fail.
