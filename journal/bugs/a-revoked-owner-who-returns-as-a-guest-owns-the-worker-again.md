# A revoked owner who returned as a guest owned the worker again

**Found by** a model that tested access.

**How it showed.** Olga was revoked, and later invited to a group with one task. `worker recover` gave her the worker's secret
key.

**Cause.** She got her former name, `owner`, and `Worker::allow` made whoever had that the owner.

**Fix.** She keeps the name, with its results and spent keys. The ownership moves only on the word of the worker's administrator,
or from the owner to her next identity with no revocation between. `worker revoke owner` works on such a guest.

**Test.** `testing/regressions/access/a-revoked-owner-who-returns-as-a-guest-owns-the-worker-again.py`, and the story
`an_owners_next_identity_owns_the_worker_unless_a_revocation_came_between`.

**Cost.** None known.
