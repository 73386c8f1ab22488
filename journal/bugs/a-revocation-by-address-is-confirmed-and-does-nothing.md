# A revocation by address was confirmed, and did nothing

**Found by** a model that tested access.

**How it showed.** `fleet revoke ADDRESS --wait` exited with 0 across a restart of the coordinator, and the person went on running
reagents.

**Cause.** The administrator had not heard of her joining or her new key, and so revoked a stranger of that address. Workers spare
a member's address then, and `State::falls_short` compared only names.

**Fix.** A revocation falls short if a live person has its address, and the command then says to run it again. `Edit::revoke` also
looks among the tickets' users that the mirrors tell of.

**Test.** `testing/regressions/access/a-revocation-by-address-is-confirmed-and-does-nothing.py`, and the story
`a_left_revocation_of_an_address_that_proves_to_be_a_members_is_not_done`.

**Cost.** None known.
