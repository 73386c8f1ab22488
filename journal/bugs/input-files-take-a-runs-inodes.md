# Inputs of many files take the inodes that a running reagent needs

**Found by** the model that fixed [this for blocks](small-input-files-take-a-runs-room.md), and reproduced on real
processes by another.

**How it shows.** On a disk with 10,000 inodes, a job's 8,000 input files were unpacked beside a run with a `reserve`.
The run then failed with "No space left on device".

**Cause.** The worker promises bytes, and not inodes.

**Fix.** Beside a run that is promised room, a job's own inputs wait unless they leave an inode for each promised block, or
take at most a sixteenth of the free ones. Without that second rule, a large `reserve` on ext4, which has an inode for
four blocks, would stop every job with inputs.

**Test.** `testing/regressions/results/input-files-take-a-runs-inodes.py`.
