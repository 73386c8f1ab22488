# A pool's result is out of reach once a grant on its absent member ends

**Found by** a model, testing pools.

**How it showed.** A member with an uncollected large result was stopped or retired, and its user's grant there was then taken away. They kept the pool, but no mirror sent the files.

**Cause.** A member named a user as a reader through the pool only after their own grant had ended, which it cannot do while it is off.

**Fix.** From a user's first child on, the member's policy has a second entry for them, which covers only their results of that pool. A mirror tries it for a download once the first has lapsed.
Adding the pool to the first entry would have been shorter, but a mirror ends an entry as a whole. The user would have kept their own and shared results on that member, and its tray.

**Cost.** One more entry in the policy for each such user, and a new policy at their first child. It needs upgraded mirrors, and a member that has run since its upgrade.

**Still open.** An identity that replaces the user's after the member is gone is in no policy. Mirrors cannot take the pool's word for it, since a pool's former hosts have its key.

**Tests.** `pools/a-pools-result-is-out-of-reach-once-a-grant-on-its-absent-member-ends`, and the story `a_pools_result_outlasts_its_users_grant_on_a_member_that_is_off`.
