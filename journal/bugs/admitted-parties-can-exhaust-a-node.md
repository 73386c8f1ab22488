# Admitted parties can use up a node's memory, room or places

**Found by** the developers, and reproduced on real processes by a model.

**How it shows.** With `--memory 8MiB`, 600 half-sent messages took a node from 20 to 166 MiB. Under 300 KB from a
worker that then vanished held 220 MB of room, and another's result waited. A worker whose data had been reclaimed still
counted against `--workers`, so its successor never started.

**Cause.** Read buffers are outside the bound. A mirror promises a blob all its room at the first piece. It never frees
a place, since it must not forget a ballot.

**Fix.** The router counts each party's unfinished message, against a bound of its own that is as large as `--memory`.
Sharing the queues' bound would have added drops to a flood. Over it, a message is skipped and its connection kept: first
those that have fallen 2 s behind 32 kbit/s, and then the newest. Making readers wait was rejected, since those who hold
the room need never finish. [Unread messages](unread-messages-escape-the-memory-bound.md) are still outside any bound.
[The room](a-stopped-upload-keeps-its-room.md) and
[the place](a-reclaimed-worker-keeps-its-place.md) are fixed.

**Tests.** `testing/regressions/relay/half-sent-messages-escape-the-memory-bound.py`, which also sends a result up a slow
line while the room is taken, and `crates/relay/tests/router/arrivals.rs`.
