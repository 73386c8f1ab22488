# An expired request runs after a long pause with one mirror, or with a clock that was fast

**Found by** a model that tested the core and its clocks.

**How it showed.** A reagent started 8 hours after its deadline in the first case, and 4 minutes after in the second.

**Cause.** A lag of over 15 minutes on one mirror's word counted as none. And a lag counted only as far as the worker's clock was now behind.

**Fix.** A running worker believes a sole mirror, and allows for 5 minutes of skew.

**Cost.** A sole node whose clock jumps ahead expires the requests that were dated before. Nodes whose slow clocks are put right take up to 5 minutes off them.

**Test.** `testing/regressions/core/an-expired-request-runs-after-a-long-pause-with-one-mirror.py`. The simulator has a story for the mutant `a-sole-mirrors-clock-is-ignored`.
