# A pending reagent passed the check for other workers

**Found by** a model that tested the clients.

**How it showed.** It ran a second time if only the other worker marked the task `require_key`, or if the home knew that it
lacked a file.

**Cause.** The check of a saved request was weaker than that of a new one. It also judged only the first job that it found.

**Fix.** It judges every job with that key, and counts a namesake that only one worker marks, in a fleet too. No request
leaves a home that lacks a file.

**Cost.** In such a home, `wait` for a pending job fails with `damaged_outbox`. `status` and `cancel` go on.

**Test.** `testing/regressions/client/a-pending-reagent-passes-the-check-for-other-workers.py`.
