# A user's jobs with inputs started out of order

**Found by** a model that tested the runner. Another, reading the code, found the missing checks.

**How it showed.** Of 60 short jobs, half with inputs, up to 50 ran out of place on a worker with one slot.

**Cause.** A job with inputs started when its unpacking ended, and others at once. That path also skipped the checks for
a quorum, room in the journal, a fresh roster and left cancels.

**Fix.** Every job passes [one gate](../one-gate.md), each user's in order.

**Cost.** A user's later jobs wait, in their slots, while an earlier one's inputs are unpacked.

**Tests.** `a_job_waits_for_the_inputs_of_its_users_earlier_job`, `a_job_does_not_overtake_a_start_that_was_taken_back`,
`no_start_is_recorded_for_inputs_that_are_unpacked_during_an_outage`, and
`testing/regressions/runner/jobs-with-inputs-start-out-of-order.py`.
