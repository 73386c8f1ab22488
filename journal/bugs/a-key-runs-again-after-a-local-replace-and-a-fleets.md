# A key ran again after a local replacement and then the fleet's

**Found by** a model that tested access.

**How it showed.** Ada borrowed a laptop with `worker invite --replace`, and later joined on a new one with `fleet invite
--replace`. The worker called her `ada@core`, so her key ran again and her results were out of reach.

**Cause.** `Planner::open_account` found a returning person's name only by its last holder's address, which the roster had to
know.

**Fix.** The name comes from the person's last account.

**Test.** `testing/regressions/access/a-key-runs-again-after-a-local-replace-and-a-fleets.py`, and the story
`a_person_keeps_their_name_after_an_identity_that_only_the_worker_knew`.

**Cost.** An account that already has a second name keeps it.
