# A reclaim ends a returning worker's queue as interrupted

**Found by** a model that tested hosting.

**How it showed.** A worker came back with its disk intact, and signed its queued reagents `interrupted`, with their keys spent.

**Cause.** Reclaimed mirrors counted as lost, and a new epoch gave up the queue.

**Fix.** A reclaimed mirror reports where its log ended. If enough of them saw no more than the worker's log has, or the machine's memo
shows its disk current, the queue is held for the owner's `worker resume`. The epoch still changes, since the reclaim may have dropped left
cancels, and the pause says so.

**Test.** `testing/regressions/hosting/a-reclaim-ends-a-returning-workers-queue-as-interrupted.py`.
