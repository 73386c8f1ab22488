# A revoked address that a workstation had chosen was let in again

**Found by** a model that reviewed the fixes of access.

**How it showed.** `worker allow ada LAPTOP --replace`, and then a confirmed `fleet revoke LAPTOP`. The laptop went on starting
reagents.

**Cause.** [An earlier fix](a-renewal-gives-a-name-back-to-its-replaced-key.md) made the choice outlast its grant, and so also a
revocation.

**Fix.** An ending entry ends such choices too. Nobody has the name then, until the next `--replace` here or in the fleet.

**Test.** `testing/regressions/access/a-revoked-address-that-a-workstation-chose-is-let-in-again.py`, and the story
`a_chosen_identity_that_the_fleet_revokes_stays_out_and_so_does_the_one_that_it_replaced`.

**Cost.** None known.
