# Admitted parties can use up a node's memory, room or places

**Found by** the developers, and reproduced on real processes by a model.

**How it shows.** With `--memory 8MiB`, 600 half-sent messages took a node from 20 to 166 MiB. Under 300 KB from a
worker that then vanished held 220 MB of room, and another's result waited. A worker whose data had been reclaimed still
counted against `--workers`, so its successor never started.

**Cause.** Read buffers are outside the bound. A mirror promises a blob all its room at the first piece. It never frees
a place, since it must not forget a ballot.

**Open. A lead.** Charge read buffers to the bound. [The room](a-stopped-upload-keeps-its-room.md) and
[the place](a-reclaimed-worker-keeps-its-place.md) are fixed.

**Tests,** in `testing/regressions/`, which are expected to fail:

- `relay/half-sent-messages-escape-the-memory-bound.py`
