# `worker export` crashes a worker whose clock has often begun at 1970

**Found by** a model that tested the core and its clocks.

**How it showed.** After 150 such steps, worker time was past the year 9999, which cannot be printed.

**Cause.** Worker time was printed as a date.

**Fix.** [True dates](one-wrong-boot-dates-every-later-export-a-year-ahead.md) are printed.

**Cost.** None.

**Test.** `testing/regressions/core/an-export-crashes-a-worker-whose-clock-often-began-at-1970.py`.
