# A kill of a worker and all its shims interrupts jobs that never ran

**[A limit](../the-limits.md).** Found by a model that traced the flood's interrupted jobs.

**How it showed.** Short jobs whose starts were committed ahead end `interrupted`, although no shim had claimed them.

**Cause.** The table of claims is a memfd, which dies with its last process.

**Towards a fix.** A System V segment, sealed by the next runner, passed the script. It was undone, since [tasks could write to it](a-task-can-clear-the-table-of-claims-and-a-reagent-runs-twice.md).
A check word would catch only a write that covers it, and an IPC namespace would part tasks from their instruments' drivers. A table that tasks can reach
must prove of each job that it was *not* claimed. With Landlock alone, hiding a file in `/dev/shm` would keep tasks from making their own there.
A note on disk would run jobs twice after a restore.

**Test.** `testing/regressions/limits/after-a-kill-of-all-shims-short-jobs-say-that-they-may-not-have-started.py`.
