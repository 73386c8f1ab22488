# The mirrors shut out a returning member, once a fleet had been recovered

**Found by** a model that reviewed the fixes of access.

**How it showed.** Ada was revoked, and joined again with the same key. With her worker off, she could collect nothing until an
administrator's next command.

**Cause.** [An earlier fix](mirrors-ignore-a-revocation-after-a-recovery.md) lists such a key with the greatest version, and
joining writes no bulletin.

**Fix.** The bulletin names the open invitations that replace an entry, and the policy the one that a reader used. Listing the
true version for anybody who is invited again was rejected, since it would bring the first bug back for a stolen key.

**Test.** `testing/regressions/access/mirrors-shut-out-a-returning-member-once-a-fleet-has-been-recovered.py`.

**Cost.** 9 bytes in each.
