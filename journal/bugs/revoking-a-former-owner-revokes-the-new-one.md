# `fleet revoke` of a former owner revoked the present one

**Found by** a model that tested fleets.

**How it showed.** A worker was handed to somebody else, and its former owner then revoked. The new owner's job was
cancelled.

**Cause.** His account stayed tied to the name `owner`. A revocation by address followed that name too.

**Fix.** The account loses the name when it passes to another address.

**Cost.** The former owner needs a local `worker allow`, or a new invitation, as before.

**Tests.** `a_former_owners_revocation_spares_the_present_one`, and
`testing/regressions/fleet/revoking-former-owner-revokes-new-owner.py`.
