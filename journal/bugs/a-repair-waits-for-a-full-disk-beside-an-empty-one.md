# A repair waits for a full disk beside an empty one

**Found by** a model that tested results.

**How it showed.** A result stayed at one copy, although the new disk was empty.

**Cause.** A full mirror that had a few of the pieces was always ranked first, and nobody heard of its failure.

**Fix.** After three rounds in which nothing changed, every member that lacks a blob takes it.

**Test.** `testing/regressions/results/a-repair-waits-for-a-full-disk-beside-an-empty-one.py`.

**Cost.** A repair that waits for over 7 s behind others may make a third copy.
