# A revoked administrator recovered a worker that she owned

**Found by** a model that tested fleets.

**How it showed.** The worker was off. After `fleet revoke`, her laptop still got its secret key.

**Cause.** The owner's backup named no fleet, so the mirrors did not look in the roster.

**Fix.** It names the fleet whenever the owner is an administrator.

**Cost.** A mirror cannot tell a revocation from a dismissal or a change of key. So an owner who has only left office
cannot recover the worker until it has run again.

**Tests.** `testing/regressions/fleet/revoked-owner-administrator-recovers.py`.
