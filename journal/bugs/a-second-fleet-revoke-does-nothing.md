# A second `fleet revoke` did nothing, and was confirmed

**Found by** a model that tested fleets.

**How it showed.** A workstation let a revoked person in again. A second `fleet revoke --wait` succeeded, and he spent a
reagent.

**Cause.** The edit added nothing for a name that had ended, and a worker obeyed an entry's end once.

**Fix.** An entry counts its revocations. The count is part of its mark, and a worker records the one that it has
obeyed.

**Cost.** An optional field in the roster and in the account.

**Tests.** `each_revocation_by_the_fleet_ends_a_local_grant`, and
`testing/regressions/fleet/second-fleet-revoke-does-nothing.py`.
