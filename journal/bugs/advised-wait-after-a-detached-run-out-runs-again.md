# The advised `wait` let a detached `run --out` run again

**Found by** a model that tested the command line.

**How it showed.** After `wait` had printed the job's end, repeating the command for its files started a second run.

**Cause.** `wait` counted every end as seen, although the files that were asked for were unsaved.

**Fix.** A wish for files ends only when they are saved or given up. See [the rule](../what-a-user-was-given.md).

**Test.** `testing/regressions/client/advised-wait-after-a-detached-run-out-runs-again.py`. The story is
`only_saved_files_end_a_wish_for_them`.
