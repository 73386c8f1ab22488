# A `run` whose reader had gone ran again

**Found by** a model that tested the command line.

**How it showed.** Its pipes were closed, as when ssh drops. The repeat started a second run.

**Cause.** A broken pipe counted as printed.

**Fix.** An end is seen only if a reader took a byte of it. That holds for `status`, `jobs`, `cancel`, `fetch` and a sheet's
`--again` too. See [the rule](../what-a-user-was-given.md).

**Test.** `testing/regressions/client/run-whose-reader-is-gone-runs-again.py`.
