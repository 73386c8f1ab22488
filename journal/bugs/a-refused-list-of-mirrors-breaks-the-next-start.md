# A refused list of mirrors left a worker.toml that could not start

**Found by** a model that tested field use.

**How it showed.** `worker mirrors --use` with a repeated address failed, and so did the next restart.

**Cause.** The file was written before it was checked.

**Fix.** Every command that edits the file checks the new text first.

**Cost.** None.

**Tests.** `testing/regressions/field/repeated-mirror-address-breaks-the-next-start.py`.
