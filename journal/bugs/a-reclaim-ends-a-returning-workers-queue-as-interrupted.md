# A reclaim ended a returning worker's queue as interrupted

**Found by** a model that tested hosting.

**How it showed.** A worker came back with its disk intact, and signed its queued reagents `interrupted`, with their keys spent.

**Cause.** `reclaim` dropped the log. Such mirrors count as lost, and a new epoch gives up the queue.

**Fix.** `reclaim` deletes the worker's large results and inputs, and keeps its log. `--wipe` does what it did before. Three things followed:

- Left items stay too. A queue that outlived its left cancels would run jobs that users had stopped.
- A reclaimed mirror's surveys fetch none of that worker's blobs until the log changes. Otherwise the first node is refilled from the second
  before the host gets there. Once no mirror has a result, nothing counts it as short, so the all-clear returns.
- A suspended worker used to notice a reclaim [by the missing log](reclaimed-mirrors-get-no-large-results-back.md). Each reply now counts the reclaims.

**Options.**

| Option | Verdict |
|---|---|
| The worker holds its queue | Built and undone, since it [ran a copy's queue again](an-original-runs-the-queue-that-its-reclaimed-copy-ran.md). |
| A reclaimed mirror reports where its log ended | It would not know of a copy that has since used other nodes. |
| Small results go too, as on a witness | Not built. They lie in their entries' records, so the log would be rewritten, which needs room just when there is none. And a worker refills three witnesses only for a stop or a move. |
| The whole log stays | Chosen. `--journal-quota` bounds it, and large results take far more. |

**Cost.** A vanished worker keeps its journal and its place until the host wipes it. A worker of 0.5.0 that was only suspended finds the
missing results at its next audit.

**Tests.** The stories in `testing/sim/src/story/absence/scripted/reclaims.rs`, and
`testing/regressions/hosting/a-reclaim-ends-a-returning-workers-queue-as-interrupted.py`.
