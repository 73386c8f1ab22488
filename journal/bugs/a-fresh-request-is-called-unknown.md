# A request that had just expired was called `unknown`

**Found by** a model that tested the core.

**How it showed.** A week after anybody's `--leave`, a request that expired in an outage was `unknown`, and only
`--again` got past it.

**Cause.** The floor rose to the deadline of each dropped job, and a deadline of 7 days ends just as its job is dropped.

**Fix.** The floor stays 6 days behind. A dropped job with a later deadline leaves its ID in the journal until the floor
can pass it. Keeping the whole job would have kept its result for twice as long.

**Cost.** One small record for each such job, for a week.

**Tests.** `a_dropped_job_with_a_far_deadline_makes_no_other_request_unknown`, and
`testing/regressions/core/fresh-request-called-unknown.py`.
