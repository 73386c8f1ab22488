# A failed deletion of a blob is not repeated

**Found by** the simulator, in one seed of 400 on [the parked work](../parked-work.md).

**How it showed, and its cause.** If its disk gave an error while the worker deleted a result or an input, the worker logged that and forgot
the file. The sealed bytes then kept their room until a later start.

**Fix.** The blob manager tries again each minute, unless the blob has come into use meanwhile.

**Test.** The simulator's `a_deletion_that_the_disk_refuses_is_tried_again`.
