# A half-done removal blocks the other administrator

**Found by** the developers, and reproduced on real processes by a model.

**How it shows.** `fleet revoke` of an administrator died between its two writes. That person kept their access, but
could not revoke anybody else.

**Cause.** The first write is [a notice](../access-review.md), under which its target may publish only the removal of
its author. Only that author's next command ends it.

**Open, and not attempted.** The notice could carry the signed removal, so that any reader completes it. That changes what
every reader trusts, for a refusal that any other administrator ends by repeating the removal.

Two other ways were weighed, and not built. If the target could lift the notice, a thief could put the removal off for ever.
If the target could still revoke, a removal that is on its way could lack that confirmed revocation, which the notice is
there to prevent.

**Tests,** in `testing/regressions/`, which are expected to fail:

- `fleet/half-done-removal-blocks-an-administrator.py`
