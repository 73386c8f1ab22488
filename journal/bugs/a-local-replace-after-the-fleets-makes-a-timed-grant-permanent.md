# A local replacement after the fleet's made a timed grant last for good

**Found by** a model that tested access.

**How it showed.** `worker allow --replace` came between `fleet invite --replace` and its use. The person ran reagents after her
grant's end.

**Cause.** `take_name` left the tasks to the roster only if the name had a live grant.

**Fix.** It asks whether the name's account follows the roster (`Planner::local_choice`). The address stands in for the
invitation's user until that joins.

**Test.** `testing/regressions/access/a-local-replace-after-the-fleets-makes-a-timed-grant-permanent.py`, and the story
`a_local_change_of_identity_after_the_fleets_follows_the_roster_too`.

**Cost.** A bare `--replace` gives no access to a member who has none by the roster.
