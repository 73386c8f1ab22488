# A running node overwrites the `usage` that its host has restored

**Found by** a model that tested the operator's tools.

**How it showed.** `relay usage` showed the restored 20 MB, and 0 a few seconds later.

**Cause.** The node read the file only at its start.

**Fix.** Each save reads the file first, and takes the larger of each counter. A file that cannot be read is left alone, and counts as a failed save. A damaged one is replaced.

**Cost.** Traffic between the empty start and the restore is not added, since adding would count a backup twice.

**Test.** `testing/regressions/operator/a-restored-usage-file-is-shown-and-then-overwritten.py`.
