# A clock that jumps ahead cancels a reagent's queue

**Found by** a model that tested the promises, after the developers had noted it.

**How it shows.** The worker's clock was a year ahead for 5 s. A 90-day grant ended for good, and its queued job was
cancelled.

**Cause.** The wall clock can shorten a grant, and nothing lengthens it again.

**Fix.** A grant's time left is cut short only as far as the worker's clock and most mirrors' agree. While just one of
them is past its end, the grant stays, and its jobs and requests wait. Ending it and giving it back would have changed
its ID, and so refused the jobs that were left under it.

**Cost.** A wrong clock on most mirrors holds those users' jobs until it is put right. Mirrors that share the worker's
clock, or a host that lies to match it, are no second witness.

**Tests.** `a_grant_that_only_one_clock_ends_starts_nothing_and_loses_nothing`, the mutant `one-clock-ends-a-grant`, and
`testing/regressions/promises/a-clock-that-jumps-ahead-cancels-a-reagents-queue.py`. Two older stories, which move both
clocks, now make one more call, during which the worker reads its mirror's.
