# One new relay disk spends a queue of reagents

**[A limit](../the-limits.md).** A model that tested the known bugs found it. On a relay of one or two nodes, a worker's only mirror gets a new disk while the worker
is off. The worker then ends its queued jobs `interrupted`, although none ran.

No witness is left, so the folder could be a backup whose queue has run, or
[a copy could have run it](an-original-runs-the-queue-that-its-reclaimed-copy-ran.md).
Holding that queue was rejected: the owner must resume to get any work done, and
would so run those reagents twice.

**Test.** `testing/regressions/limits/a-queue-whose-only-mirror-is-lost-says-that-it-may-have-started.py`.
