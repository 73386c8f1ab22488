# Sealing took more of a tight disk than its test had allowed

**Found by** a model that reviewed changed tests.

**How it showed.** The test's bound had been eased from 170 MB free to 135. Its two cases left 167.5 and 162.9 MB.

**Cause.** Seven chunks were sealed ahead of the mirrors, and the padding of sealed pieces came on top.

**Fix.** Four are, and the bound is 170 MB again.

**Cost.** On a tight disk, at most 16 MiB of large results are on their way to the mirrors.

**Test.** `testing/regressions/results/cancel-fills-the-workers-disk.py`.
