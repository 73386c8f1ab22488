# `logs` fails while a job's outcome waits for its mirrors

**Found by** the developers, and reproduced on real processes by a model.

**How it shows.** With two of three nodes down, `logs` showed a running job's output. Once the job had ended it failed,
and said that the worker did not answer.

**Cause.** For an ended job the worker answers with its statements, and the outcome cannot leave before its commit.

**Fix.** Until the outcome is committed, the worker answers from the logs in its small result, as it would have from the job's folder.

**Test.** `testing/regressions/history/logs-of-a-job-that-just-ended-fail-without-a-quorum.py`.
