# A reclaim ends a returning worker's queue as interrupted

**Open.** A model that tested hosting found it. A worker comes back with its disk intact, and signs its queued reagents `interrupted`, with
their keys spent. Reclaimed mirrors count as lost, and a new epoch gives up the queue.

A fix that held the queue was undone, since it [ran a copy's queue again](an-original-runs-the-queue-that-its-reclaimed-copy-ran.md).
A reclaimed mirror could report where its log ended, but it would not know of a copy that has since used other nodes.

**Test.** `testing/regressions/hosting/a-reclaim-ends-a-returning-workers-queue-as-interrupted.py`.
