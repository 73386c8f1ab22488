# Joined plates ran a blank again after a restore

**Found by** a model that reviewed the workers' memory of rows.

**How it showed.** Two plates had each run the same blank. The home was restored, and the two sheets were joined and resumed. The blank ran a third time.

**Cause.** A worker knows a row by its number among identical ones. Both jobs were a sheet's first blank, and the joined sheet had a second.

**Fix.** The worker now says how many jobs a row has had. The sheet is stopped if one of several identical rows would run, while their work has an older job
that the home has no record of. Handing that job to the row was rejected, since it may be last month's control. Once each sheet has been resumed as it was,
the home knows the plates again, and gives each blank its own job.

**Test.** `testing/regressions/client/joined-plates-run-a-blank-again-after-a-restore.py`.
