# A half-done removal blocks the other administrator

**Found by** the developers, and reproduced on real processes by a model.

**How it shows.** `fleet revoke` of an administrator died between its two writes. That person kept their access, but
could not revoke anybody else.

**Cause.** The first write is [a notice](../access-review.md), under which its target may publish only the removal of
its author. Only that author's next command ends it.

**Open. A lead.** The notice could carry the signed removal, so that any reader completes it.

**Tests,** in `testing/regressions/`, which are expected to fail:

- `fleet/half-done-removal-blocks-an-administrator.py`
