# A short job without `require_key` succeeds with zeros after a dropped write

**Found by** a model that reviewed the exceptions in the guarantees. `testing/regressions/runner/a-short-job-whose-write-was-dropped-succeeds.py` shows it.

The disk drops a write, another program syncs that file and so takes the error, and the job ends within 5 s.

**Cause.** Only `syncfs` then still tells of it, and [such jobs are spared that](a-write-dropped-in-a-jobs-first-seconds-succeeds.md).

**Fix.** The blocks of a dropped write stay unwritten, so once they read as zeros, `SEEK_HOLE` finds them. A short job with such a file now gets the sync,
which gives the verdict. So does one whose files cannot be looked at, which at first counted as having no holes
(`a_tree_that_cannot_be_looked_at_may_have_holes`). A sparse file alone fails nothing. Syncing after every job would make small jobs wait for a neighbour's 2 GB.

**Cost.** One more pass over a short job's files, and a sync of the disk if one is sparse.

**Since then,** [a write that leaves no hole](a-dropped-write-that-leaves-no-hole-succeeds.md) has shown that this was not enough, and the search for holes is gone.
