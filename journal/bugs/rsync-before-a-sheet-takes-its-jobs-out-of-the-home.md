# rsync before a sheet took its jobs out of the home

**Found by** a model that tested the client.

**How it showed.** A sheet filled a segment within the second in which `rsync -au` had copied it. The next
synchronisation put the short copy back, and a reagent ran on a second worker.

**Cause.** One name stood for both contents, and the hard link that kept the longer was dropped two segments later.

**Fix.** A segment's file is named for its content. See [the design](../names-for-contents.md).

**Cost.** A rename and a third flush for each synced write.

**Tests.** `testing/regressions/client/rsync-before-a-sheet-takes-its-jobs-out-of-the-home.py`; the story
`a_shorter_copy_of_a_segment_takes_back_no_request`.
