# A half-done removal blocked the other administrator

`fleet revoke` of an administrator took two writes, and the first was [a notice](../access-review.md) under which its target could publish
almost nothing. If the command died between them, that person kept their access but could revoke nobody.

A removal is now one entry of [the roster's log](../roster-log.md), so there are no notices.

The script is `testing/regressions/fleet/half-done-removal-blocks-an-administrator.py`.
