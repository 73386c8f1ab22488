# One flipped bit passes `worker retire`

**Found by** a model that tested the known bugs.

**How it showed.** One of a result's two copies had rotted. `retire` succeeded, the host replaced the other holder's disk, and the result
was gone.

**Cause.** The recount behind `retire` counted the copies that mirrors listed from memory.

**Fix.** The recount has each member read all that worker's blobs from its disk, and counts only what it reports afterwards. Damage is
repaired before the stop succeeds. A copy that rots later still counts until a download or the daily scrub reads it.

**Test.** `testing/regressions/known/one-flipped-bit-passes-retire-and-the-all-clear.py`, and the simulator's
`a_stop_counts_only_copies_that_have_been_read`.

**Later.** [Small results](one-flipped-bit-in-a-small-result-passes-retire.md) and [drains](a-drain-drops-the-last-sound-copy.md) had the same fault.

**Cost.** `retire` and `stop --wait` take as long as the mirrors need to read that worker's blobs.
