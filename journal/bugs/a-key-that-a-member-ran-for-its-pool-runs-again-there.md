# A key that a member ran for its pool runs again there

**Found by** two models, testing pools and the operator's tools.

**How it showed.** A member ran `sequence --key FC1` for its pool, left the pool, and the task then got `require_key`. A colleague's FC1 ran there again.

**Cause.** Only the pool remembered a child's key, and it hands in the keys of a task only while a listed member marks that task.

**Fix.** A member [files each keyed child](../a-members-ledger.md) in its own ledger. The entry counts once the task is marked, unless the child has not started.

**Cost.** One entry of the member's ledger for each keyed child that may have started. Children that 0.6.0 accepted have none.

**Tests.** `pools/a-key-that-a-member-ran-for-its-pool-runs-again-there`, `operator/a-key-runs-again-on-a-worker-that-has-left-its-pool`, and the story
`a_former_member_counts_only_the_keys_that_it_ran_for_its_pool`. For a child that only waited: `pools/a-key-that-only-waited-on-a-member-is-spent-for-good`.
