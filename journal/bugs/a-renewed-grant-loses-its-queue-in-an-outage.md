# A worker that was cut off cancelled a queue under a renewed grant

**Found by** a model that tested fleets.

**How it showed.** The grant was renewed in time, while the line was down. At the old end, the queued jobs were
cancelled.

**Cause.** An expiry was applied to whatever roster the worker had.

**Fix.** An expiry makes the roster stale, so it is read again. If that takes over 10 s, the grant ends for calls, but
its queue is cancelled only after the read.

**Cost.** From an expiry until that read, the worker starts nobody's jobs, as after a reconnection.

**Tests.** `an_expiry_holds_the_queue_until_a_later_roster_says_whether_it_was_renewed`,
`a_renewal_that_is_withheld_past_the_old_end_cancels_nothing`, and
`testing/regressions/fleet/renewed-grant-cancels-queue-in-outage.py`.
