# A tree skipped four rules of a blob

**Found by** a model that merged the two paths, before any release had trees.

| How it showed | Fix |
|---|---|
| The disk dropped a job's writes before the worker had read them. The job succeeded with 20 MB of zeros. | Both paths present [one proof](../one-proof-of-output.md). |
| A failed sync was tried again, and the folder then counted as safe, so segments could be given up. | A failed sync is final. |
| A folder got holes with no mark. After a restore of the journal, they could pass for output. | The mark is synced first. |
| Trees and blobs each counted only their own kind in the room for sealing, and each tree could take the margin. | There is one account. |

The last three were found by reading. The shim's own question now catches a task's dropped writes first, so the script also writes a file after that.

**Tests.** `testing/regressions/segments/a-large-result-whose-writes-were-dropped-succeeds.py`, and the stories that `testing/sim/mutants/trees.toml` names.
