# A step's source files took a running reagent's inodes

**Found by** a model that reviewed the fixes to room and storing.

**How it showed.** A step took 8,000 files from another job's result. A run within its `reserve` then failed for lack of inodes.

**Cause.** [The check of inodes](input-files-take-a-runs-inodes.md) covered only a job's own inputs.

**Fix.** It covers the files of each source too.

**Test.** `testing/regressions/results/a-steps-files-take-a-runs-inodes.py`.
