# A success was signed for early segments that had been damaged

Before it signed, the worker asked the mirrors afresh, but they answered from memory. An early segment can lie there for days, and only the
daily scrub would have found its damage. If every copy had some, the job succeeded, its whole files were deleted, and nobody could fetch it.

The worker now has each holder read its early segments from the disk, past the cache, and counts a copy only after that. The request
leaves at the exit, so these reads overlap the worker's own hashing. A mirror repairs a damaged copy from the other, and what neither has is
sealed anew from the folder.

The mirror reads in the background and says when it has finished. Withholding its answer would have needed no new field, but a probe has room
for 256 open questions, so one large result would have held up every other job of its worker.

The three cases of `testing/regressions/segments/damaged-early-segments-are-signed-for.py` show it, and so does the story
`early_segments_that_the_mirrors_have_lost_are_not_signed_for`.
