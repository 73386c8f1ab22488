# `logs` fails while a job's outcome waits for its mirrors

**Found by** the developers, and reproduced on real processes by a model.

**How it shows.** With two of three nodes down, `logs` showed a running job's output. Once the job had ended it failed,
and said that the worker did not answer.

**Cause.** For an ended job the worker answers with its statements, and the outcome cannot leave before its commit.

**Open. A lead.** Go on serving the job's logs until its outcome is committed, or answer with what it waits for.

**Tests,** in `testing/regressions/`, which are expected to fail:

- `history/logs-of-a-job-that-just-ended-fail-without-a-quorum.py`
