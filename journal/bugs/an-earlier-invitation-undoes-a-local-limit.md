# An earlier invitation undid a local limit

**Found by** a model that tested access.

**How it showed.** Ada was invited without `--task`, and then limited. She joined with the first invitation, and ran everything.

**Cause.** Only `revoke` withdrew a name's open invitations.

**Fix.** So does every `invite`, `allow` and `join` of that name.

**Test.** `testing/regressions/access/an-earlier-invitation-undoes-a-local-limit.py`.

**Cost.** A name has one open invitation at a time, as in a fleet.
