# Rotations and far deadlines grew the journal for good

**Found by** a model that tested the known issues.

**How it showed.** 300 rotations left 40 kB after three weeks, and 1,000 refused or cancelled requests with far
deadlines left 399 kB.

**Cause.** Every ended grant and mailbox key was carried forward, and a record stayed until any deadline that its sender
chose.

**Fix.** A name keeps its first grant, its last 16, and any that a job names. A refusal or alias gets "not now" beyond
the usual limit, and a cancel beyond a year.

**Cost.** `fleet revoke` of a forgotten address finds nobody. A cancel that was left on the mirrors is still recorded
whatever its deadline: the worker's clock may be the wrong one, and the job would then run.

**Tests.** `the_journal_forgets_old_grants_and_still_accepts_no_request_under_one`,
`no_refusal_or_cancel_is_recorded_for_a_deadline_that_is_years_away`,
`testing/regressions/promises/rotations-grow-the-journal-for-good.py` and
`testing/regressions/promises/far-deadlines-grow-the-journal-for-good.py`.
