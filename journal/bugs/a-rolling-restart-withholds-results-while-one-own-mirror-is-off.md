# A rolling restart withholds results while one of a lab's mirrors is off

**Found by** a model that tested absent workers.

**How it showed.** After the host had restarted its nodes in turn, two of three mirrors served no outcome.

**Cause.** Every new login counted as an absence, however short the break.

**Fix.** A login within 5 s of the link's end is no absence.

**Test.** `testing/regressions/absence/a-rolling-restart-withholds-results-while-one-own-mirror-is-off.py`.
