# A repeated `batch --leave` with input files was refused

**Found by** the check of the pipeline example. No release had this.

**How it showed.** While the worker was off or restarting, the same sheet gave `key_taken`.

**Cause.** A rehearsal reads no files, so its request looked like other work under the same key.

**Fix.** Rows with inputs are checked against left jobs only when they are really submitted.

**Cost.** A corrected row with inputs is refused in its turn, after other rows may have gone.

**Tests.** `testing/regressions/client/repeated-leave-of-a-sheet-with-inputs-is-refused.py`, and
`examples/pipeline/check`.
