# A forgiven jump of a worker's clock expires left jobs weeks later

**Open.** Found by a model that tested the core and its clocks.

**How it showed.** The clock was 30 days ahead for a moment. 24 days later, a laptop with a card from before that left a job, which was refused as expired. [Its cancel](a-misdated-left-cancel-spares-a-queued-reagent.md) is now obeyed.

**Cause.** Once true time nears where the jump landed, a deadline from an old card looks like an expired one from a new card.

**Towards a fix.** A request would have to name its card. Workers refuse a request's unknown fields, so the card must ask for that first. The floor, which keeps dropped requests from running again, would then have to hold in both datings. Moving such a deadline past the jump on arrival is not enough: a jump's forgiven length can still grow, and lift a dropped request above the floor. That was reasoned, and not built.

**Test.** `testing/regressions/core/a-forgiven-clock-jump-voids-left-jobs-and-cancels-weeks-later.py` is expected to fail.
