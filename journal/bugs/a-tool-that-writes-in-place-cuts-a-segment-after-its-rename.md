# A tool that writes in place cuts a segment after its rename

**Found by** a model that fixed synchronised homes, under a load with several runs of `rsync -au --inplace` a second.

**How it shows.** The home says `damaged_outbox` until it is repaired, and may then lack its last requests. Two of three
runs of 60 s ended with such damage, one of them before that day's fixes.

**Cause.** The tool opens the live segment to put a shorter copy from the same second back. A command appends a request and
renames the file. The tool then cuts it, through the descriptor that it holds, and may cut its copy in `copies` too.

**Considered, and not built.** A new file at each sync shares no inode with the old name, but copies the whole segment
each time. Dating each unsynced append later than the one before would make `-u` skip the file, but gives dates in the future.

**Fix.** The tool still cuts the file, but [`repair` now refills the home](../workers-remember-rows.md) from its workers. A request that no worker had accepted is still lost.

**Tests.** `testing/regressions/client/a-tool-that-writes-in-place-cuts-a-segment-after-its-rename.py`.
