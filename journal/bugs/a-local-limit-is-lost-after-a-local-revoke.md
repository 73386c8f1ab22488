# A local limit was lost after a local revocation

**Found by** a model that tested access.

**How it showed.** Ada was limited to one task on a workstation, revoked there, and invited again by the fleet. She could then run
everything.

**Cause.** The limit was read from the live grant when her entry ended, and there was none.

**Fix.** The account records the limit whenever the workstation's administrator gives one.

**Test.** `testing/regressions/access/a-local-limit-is-lost-after-a-local-revoke.py`, and the story
`a_local_limit_outlasts_a_local_revocation`.

**Cost.** A limit whose grant was revoked before the upgrade is not recovered.
