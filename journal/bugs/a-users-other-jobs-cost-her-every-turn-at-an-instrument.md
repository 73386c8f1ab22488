# A user's other jobs cost her every turn at an instrument

**Found by** a model that tested the runner.

**How it showed.** While Alice had analyses queued, all twelve of Bob's later runs got the instrument before hers.

**Cause.** One list of turns served all tasks, and each analysis sent her to its back.

**Fix.** A task with its own `slots` goes to the user who has waited longest for it, among those whose next job it is.

**Cost.** None.

**Tests.** `a_users_other_jobs_do_not_use_up_her_turn_at_an_instrument`, and
`testing/regressions/runner/a-users-other-jobs-cost-her-every-turn-at-an-instrument.py`.
