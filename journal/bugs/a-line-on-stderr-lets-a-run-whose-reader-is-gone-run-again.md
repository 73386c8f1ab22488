# A line on standard error let a `run` whose reader had gone run again

**Found by** a model that tested the fixes to the client.

**How it showed.** In `run … 2>log | next`, with `next` dead, a line of progress made the end count as seen.

**Cause.** Either stream counted.

**Fix.** Standard output alone does, if the task wrote any.

**Test.** `testing/regressions/client/a-line-on-stderr-lets-a-run-whose-reader-is-gone-run-again.py`.
