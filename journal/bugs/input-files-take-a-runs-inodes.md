# Inputs of many files take the inodes that a running reagent needs

**Found by** the model that fixed [this for blocks](small-input-files-take-a-runs-room.md), and reproduced on real
processes by another.

**How it shows.** On a disk with 10,000 inodes, a job's 8,000 input files were unpacked beside a run with a `reserve`.
The run then failed with "No space left on device".

**Cause.** The worker promises bytes, and not inodes.

**Open.** It could count both.

**Tests,** in `testing/regressions/`, which are expected to fail:

- `results/input-files-take-a-runs-inodes.py`
