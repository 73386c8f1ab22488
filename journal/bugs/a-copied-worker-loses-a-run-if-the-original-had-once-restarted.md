# A copied worker lost a run if its original had once restarted

**Found by** a model that tested the operator's tools.

**How it showed.** Jobs from before and after a restart ran while the worker was copied. One exited with 0, and was `interrupted` with no output.

**Cause.** Each supervisor had a thread that copied the job into the same draft, and deleted the other's.

**Fix.** They take turns.

**Test.** `testing/regressions/runner/a-copied-worker-loses-a-run-if-the-original-had-once-restarted.py`.
