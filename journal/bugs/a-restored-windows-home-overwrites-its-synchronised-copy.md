# A restored Windows home overwrote its synchronised copy

**Found by** a model that tested the connectors.

**How it showed.** A home that was restored or set up anew erased its jobs on the other machine too, and a reagent ran
twice.

**Cause.** On Windows a writer was named by the computer and the path alone, so the new home wrote the old one's file
again.

**Fix.** The folder's volume and file ID are part of the writer. And two files of one writer that differ have different
names, and are both read. See [the design](../names-for-contents.md).

**Cost.** None beyond that design's.

**Tests.** `testing/regressions/connectors/a-restored-windows-home-overwrites-its-synchronised-copy.py`; the story
`clones_that_write_one_segment_keep_each_others_requests`.
