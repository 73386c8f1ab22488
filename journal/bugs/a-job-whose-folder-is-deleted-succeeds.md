# A job succeeded with no files after its folder was deleted

- **Found by.** A model that reviewed or tested the runner.
- **How it showed.** Somebody cleared a running job's `out/` as old scratch, and the job succeeded without its reads.
- **Cause.** The collection made a missing `out/` anew. The folders above it were dated 1981, which invited the deletion.
- **Fix.** The shim keeps `out/` open, and the job is `interrupted` if its path leads to any other folder. Nothing in [the run folder](../the-run-folder.md) is dated back.
- **Tests,** in `testing/regressions/runner/`: `a-job-whose-folder-is-deleted-succeeds.py`.
