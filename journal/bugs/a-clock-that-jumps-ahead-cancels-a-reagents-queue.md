# A clock that jumps ahead cancels a reagent's queue (open)

**Found by** a model that tested the promises, after the developers had noted it.

**How it shows.** The worker's clock was a year ahead for 5 s. A 90-day grant ended for good, and its queued job was
cancelled.

**Cause.** The wall clock can shorten a grant, and nothing lengthens it again.

**Open.** No fix has been tried. A grant that only the clock has ended should hold its jobs, and return with the clock.

**Test.** `testing/regressions/promises/a-clock-that-jumps-ahead-cancels-a-reagents-queue.py`, which is expected to
fail.
