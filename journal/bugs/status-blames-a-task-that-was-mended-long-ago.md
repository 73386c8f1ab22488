# `status` blamed a task that was mended long ago

**Found by** a model that tested the latest fixes. [One of them](a-retried-start-hides-why-it-waits.md) caused it.

**How it showed.** A job that waited only for its task's slot said that the owner must mend the task, which another job was running.

**Cause.** A job kept the reason of its last try until its own program began.

**Fix.** That reason is shown only until any job of the task is seen to run, and for at most 30 s after the backoff.

**Cost.** None.

**Test.** `testing/regressions/runner/status-blames-a-task-that-was-mended-long-ago.py`.
