# Leaving jobs

## The problem
A request for a worker that was off stayed in its user's outbox, so the laptop had to be open when the workstation came back. The mirrors are always up,
and already know who the worker's users are.

## Choices
| Question | Built | Not built, and why |
|---|---|---|
| Where a request waits | In a log of its own in the mirror's store, so it shares the syncs, the scrub and the new address after damage. | A file for each: its syncs would stall the thread that answers commits. A register: those spread to every node, and never go. |
| How the worker hears of it | One optional field at the end of every reply. With nothing left it is absent, so no message and no byte is added. | A question at each reconnection: three more calls for each of 3,500 workers, just as an outage ends. |
| Who checks the user | Each mirror, by its own policy. A majority is needed, and every majority knows of a confirmed revocation. | The check that reads get: a round trip between mirrors, for nothing more. |
| Whose name inputs lie under | A tray that nobody has the key of. The worker pulls them, and copies them back as it does any upload. | The worker's own. That saves its upload, but lets a user write under the ID of a result. |
| How inputs get there | The worker's `Replicator`, run by the client, so they cross its line once. | Each mirror pulling from the client, which crosses it twice. |
| What the worker records | Nothing but its answers. It repeats each wish as a client would, and reads the items again after a crash. | A record for each item: a second queue to compact and recover. |
| What waits for left cancels | Every start. A start needs a fresh majority anyway, so that is free when nothing is left. | Only left jobs. A cancel for an accepted job would then lose its race. |

An upload that is broken off must not leave the worker waiting for its inputs for a week. So a request with large inputs is announced first, which holds
the room and gets a quick no from a full quota, and is itself left only once they are whole.

## What went wrong
- The usual first try is a `run` that finds the worker off, and then the same command with `--leave`. The key led to the first request, which expired in an
  hour. A keyed request with under half of the wanted lifetime is now joined by a second. A row without a key keeps its request, and its hour.
- In a fleet a cancel may wait for its key's claim, and its own request could have passed it. Left requests now wait until every left cancel has a record.
- The outside check left a job with a value out of range, and would have heard so days later. The client now checks it against the saved task.
- Random stories missed three of the ten mutants in `mutants/left.toml`: a drop before the commit, a change of members before the cancels were read, and
  a former member retired with items on it. Each has a scripted story.

## Timings
Three nodes with TLS on one busy machine. The user and the worker each have a line of 80 ms and 12.5 MB/s. Each figure is one run of `submit` or `batch`
with `--leave`, in seconds. A worker with nothing left leads after about 0.6 s.

| Inputs | Worker on: accepted | Worker off: left | From its start to the first job | To the last |
|---|---|---|---|---|
| 1 kB | 0.60 | 0.60 | 0.66 | |
| 5 MB | 1.58 | 1.33 | 2.28 | |
| 100 MB | 9.40 | 9.16 | 9.46 | |
| 1,000 × 1 kB | 1.07 | 2.75 | 1.73 | 4.48 |
| 96 × 80 kB | 1.56 | 1.57 | 5.79 | 7.03 |
| 96 × 1 MB | 10.82 | 10.05 | 6.33 | 13.99 |

Python's `submit` and `submit_many` left the same six in 0.58, 1.32, 9.08, 2.60, 1.37 and 8.79 s. With 96 calls under `asyncio.gather`, 1 kB each took 0.96 s
and 1 MB each 8.81 s.

- At first the last row took 65 s, and its 96 MB became 135 MB down and 150 MB up. The worker pulled all inputs at once, which no client would have
  offered. It now begins one only while under 8 MiB is on its way.
- With four items under way in place of twelve, 96 × 80 kB took 2.97 s to leave.

## Limits that stay
- Nobody copies an item to a new disk while the worker is off. It is on a majority, and the worker reads a majority of the old members, so one lost
  disk loses nothing. A second, or a sole mirror's, loses only the mirrors' copy of a job that was never accepted: it stays `pending`, its key is
  unspent, and the outbox still has it. A lost cancel had promised nothing.
- A cancel frees no quota until the worker returns.
- A job that takes another's file needs that job's receipt, so a left job cannot be a source.
- A start waits until a majority's items have all been read, and each mirror sends its own copy, at 224 KiB a round trip.
