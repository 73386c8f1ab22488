# A cancel by key travels by key

A model designed and wrote this.

## The problem

A home turned `WORKER/KEY` into a job's ID, and cancelled that. Another machine can replace the job, so [the cancel missed](bugs/a-set-of-cancels-misses-a-keys-replacement.md), and said that it had worked.

## What was weighed

None of the rejected options was built.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Who says which job has the key? | The worker, as it obeys. Each key gets a request of its own, beside the cancels of the jobs that the home knows. | Asking first lets the queue move meanwhile, and gets no true answer from a worker that is off. Cancelling the replacement afterwards lets it start in a slot that the set has freed. |
| What stops a retry that is yet to be sent? | Its command notes the keys' cancels when it begins, and stops at any further one. | Comparing dates would bar every retry after the clock had gone back. |
| What keeps a cancel from stopping a later replacement? | The home sends that only once the cancel has its answer. | The first version had no such rule, and [a tester showed it](bugs/an-unanswered-cancel-stops-the-replacement-that-follows-it.md). |
| What does the cancel show until it is answered? | The home's open job. | Its own ID is new at each repeat, and no job's. |
| What if no request can be signed, as after a jump of the clock? | The home's open job is cancelled by its ID. | An error would leave it to start. |
| What if a power cut keeps the request without its reach? | It spares a running job. | One record for both would need a second kind of request in the outbox. |

A retry still names a job by its ID. By key, a second machine would retry the first one's retry.
