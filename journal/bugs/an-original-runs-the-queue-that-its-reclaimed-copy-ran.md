# An original runs the queue that its reclaimed copy ran

**Found by** a model that tested hosting.

**How it showed.** A stopped worker was recovered elsewhere, ran its queue, and was reclaimed. The original was then started and resumed,
and ran that queue again.

**Cause.** A new epoch kept the queue if the machine's memo showed its disk current. The memo knows nothing of copies.

**Fix.** That change is undone. Only mirrors that still have the log keep the queue.

**Test.** `testing/regressions/hosting/an-original-runs-the-queue-that-its-reclaimed-copy-ran.py`.

**Cost.** A worker whose mirrors are wiped or lost ends its queue as `interrupted`, even if its machine has not rebooted.
