# An invitation that was used in time counted as expired

**Found by** a model that tested fleets.

**How it showed.** One node missed the join and came back after the expiry. With another node down, the person was shown
as never having joined, and a new invitation cancelled his job.

**Cause.** A mirror dated a chosen succession by when it had heard of it.

**Fix.** A chosen succession carries the time of the last vote of its majority. One mirror's time would not do, since a
slow clock would then revive a ticket everywhere.

**Cost.** An optional field in the register. Successions that earlier releases chose keep their dates.

**Tests.** `a_claim_that_came_in_time_counts_through_a_mirror_that_learned_of_it_late`, and
`testing/regressions/fleet/used-invitation-counts-as-expired.py`.
