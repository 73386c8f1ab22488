# A home whose backup was copied over it failed, and `repair` found nothing

**Found by** a model that tested the client.

**How it showed.** After `cp -a` of a backup, `jobs` and several keys gave `damaged_outbox` for good.

**Cause.** A segment was shorter again, and its index, which was trusted by its own checksum, pointed past the end.

**Fix.** An index holds its segment's length, and is made again if that differs.

**Cost.** Each index is made again once after the upgrade, and reading history opens each segment.

**Tests.** `testing/regressions/client/restored-home-cannot-be-repaired.py`.
