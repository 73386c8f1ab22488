# No warning came before a late job's result was dropped

**Found by** a model that tested a facility's daily use.

**How it showed.** A job waited for 8 days. No command warned of its result's last days, and it was dropped.

**Cause.** The warning for an open job stopped at its earliest possible expiry.

**Fix.** It goes on until the home hears of the job's end.

**Cost.** A job that is still queued or running after 7 days is warned of too.

**Test.** `testing/regressions/facility/no-warning-comes-before-a-late-jobs-result-is-dropped.py`.
