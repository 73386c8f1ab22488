# A boot with a fast clock refuses a left cancel, and then runs its reagent

**Found by** a model that tested the core and its clocks.

**How it showed.** The request waited for the clock to be put right. Its cancel did not, and was refused as expired.

**Cause.** Only requests were spared by a jump that the mirrors deny.

**Fix.** A cancel is obeyed while only such a jump has expired it.

**Cost.** Three scripts let days pass on the worker's clock alone, which is this very case. They now move every clock, and keep their assertions.

**Test.** `testing/regressions/core/a-left-cancel-is-refused-under-a-fast-clock-and-its-reagent-runs.py`. The simulator has a story for the mutant `a-fast-clock-expires-a-cancel`.
