# A move lost the spare copy

**How it showed.** When mirrors moved an absent worker's set, an uncollected keyed result went from three copies to two.

**Cause.** Only the worker knew which results want a spare copy.

**Fix.** The worker's order says so, and each holder notes it in an empty file. Surveys carry the note, and a member that lacks such a
result fetches it, within the same limits of room as before. It does not count as short, or a full mirror would hold up the all-clear.

Counting copies would need no note, but cannot work. After a lost disk, such a result has two copies, like any other.

**Test.** The story `a_spare_copy_is_made_again_while_the_worker_is_off`, with the mutant `move-loses-the-spare-copy`.
