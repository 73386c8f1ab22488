# Cancelling a set of jobs

## The problem

Six flow cells were queued for one sequencer, and their user cancelled the rows one by one. Each cancel killed the running job and freed
the instrument, and the next row started before its own cancel came. All six were spent. Sending the cancels together is no cure: they
fill several datagrams, which the relay may drop or reorder, and the worker may crash between two of them.

## The options

Only the last was built. The others were rejected on paper, each for a sequence that breaks it.

| Option | Why not |
|---|---|
| One message with every ID | A datagram holds about 7,000 IDs, and a worker queues about 80,000 jobs. |
| The client cancels the queued jobs, and then the running ones | Cancelling a job that waits for room, or for its commit, also lets the next one start. And nobody sends the second step if the worker is off. |
| The first message holds all the user's jobs until a count is reached | A client that dies stops work that was never in the set, until a timeout lets the set's own jobs start. A job that ends meanwhile is never sent, so the count is never reached. |
| **The worker gathers the set, and cancels it once it is whole** | Chosen. |

## What it does

The client names the set in parts of 1,024 jobs. The worker journals each part, and its gate holds each job that a part names. Once all
are committed, it cancels them in one step: first the launches that no slot has taken, newest first, and the running jobs last. Only then
does the client send each job's own cancel, so a request that never arrived gets its outcome in the usual way.

- **The home does not save the set.** It marks each job, and any process forms the set from the marked jobs that are open. So a `wait` in
  another terminal cannot send one cancel ahead of the rest, and `resume` finishes what a killed command began.
- **IDs were not enough.** A cancel by key from another machine is a request of its own, whose ID says nothing of the job that it will
  stop. So a member with no answer also names its key, and the job with that key waits until the member has its answer.
- **That hold must end with a refusal too.** A request under an old grant is refused with no record, so its key would have stayed held for 7
  days against the user's corrected request. The worker records that such a member was answered.
- **A replayed set held a key too**, once its members had been dropped, as seed 13796 showed. So a member gives its deadline with its key.
- **A sheet's row that met a conflict cancels nothing.** Otherwise a user who mistyped a key, and so cancelled the sheet, would kill the
  other run that has that key.
- A single `cancel JOB` takes none of these steps. With no set at hand, the gate's new condition is one test of an empty map.
