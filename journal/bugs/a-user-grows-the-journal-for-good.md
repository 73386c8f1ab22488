# Rotations and far deadlines grew the journal for good

**Found by** a model that tested the known issues.

**How it showed.** 300 rotations left 40 kB after three weeks, and 1,000 refused or cancelled requests with far
deadlines left 399 kB.

**Cause.** Every ended grant and mailbox key was carried forward, and a record stayed until any deadline that its sender
chose.

**Fix.** A name keeps its first grant, its last 16, and any that a job names. A refusal or alias with a far deadline gets
"not now". A cancelled job with one is dropped after its retention, like any other.

**Cost.** `fleet revoke` of a forgotten address finds nobody.

**Still open.** Each such cancel leaves its ID and deadline until then. "Not now" for cancels over a year ahead failed in
3 seeds of 600: a client's wrong clock dates requests so, and only a cancel ends them.

**Tests.** `the_journal_forgets_old_grants_and_still_accepts_no_request_under_one`,
`a_deadline_that_is_years_away_keeps_no_refusal_and_only_the_id_of_a_cancel`,
`testing/regressions/promises/rotations-grow-the-journal-for-good.py` and
`testing/regressions/promises/far-deadlines-grow-the-journal-for-good.py`.
