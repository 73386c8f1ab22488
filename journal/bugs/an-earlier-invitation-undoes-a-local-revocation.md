# An earlier invitation undoes a local revocation

**Found by** the model that fixed local grants, by reading, and reproduced on real processes by another.

**How it shows.** A worker's own user was invited to its fleet under another name, and was then revoked on the worker.
He joined, and spent a reagent there.

**Cause.** The worker cannot link an unused invitation to an address, so it takes the join for a later word than the
revocation.

**Fix.** After a local revocation the worker reads the roster afresh, and journals the entries that may be that person's.
None of those undoes it. Until that read, no entry does, which also covers the revocations of earlier releases. Ordering
the two by their dates would have trusted two clocks.

**Cost.** An invitation that is made before that read counts as the earlier. `worker allow` then lets the person in.
Somebody who joins with a new identity is a new person to the worker.

**Tests.** `only_an_invitation_that_follows_a_local_users_revocation_undoes_it`, and
`testing/regressions/fleet/earlier-invitation-undoes-a-local-revocation.py`.
