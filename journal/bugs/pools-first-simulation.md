# Three faults of pools, found before their release

| Fault | Found by | Cause and fix |
|---|---|---|
| A job on a machine that was gone for good could never end. | Reading | Only the member's word ended a child. Removing the worker from the fleet now ends its jobs as interrupted, with `started: null`. |
| A job that some members had refused waited for ever once the others left the pool. | Random seeds | It failed only at the last candidate's refusal. Refusals are now forgotten when the members or their tasks change. |
| A job with sources waited for ever after a hand-back, if the pool had restarted. | Random seeds | The member's questions had marked each source as asked, and taken the answers. A job that comes back now asks again. |

In the simulator the pool takes the one worker's place, so the checker holds it to a worker's promises. What a member does to a child counts as done to the job.
