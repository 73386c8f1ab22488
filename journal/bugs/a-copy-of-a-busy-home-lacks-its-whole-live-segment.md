# A copy of a busy home lacked its whole live segment

**Found by** a model that reviewed the fixes of the client.

**How it showed.** One request during `rsync -au` kept older jobs from the laptop too, which ran a reagent again.

**Cause.** Under [the design](../names-for-contents.md), that request renamed the file that rsync had listed.

**Fix.** Each writer's last two segments have an unsynced copy under a name that stays, from which a segment is made
again. An older segment that any machine's manifest lists must be there, or the home makes no request.

**Cost.** Each synced record is written twice, and the home holds up to ten more segments.

**Tests.** `testing/regressions/client/a-copy-of-a-busy-home-lacks-its-whole-live-segment.py`; the story
`a_tool_that_misses_a_renamed_segment…`.
