# A lab's own machine gives out a fleet's keys

**Problem.** A fleet's workers [claimed their keys on the relay's mirrors](claims.md), so the relay could make a reagent
run twice. Regression scripts showed it for a host that hides a claim, for a node that is restored with its memory, and
for a snapshot from before an enrolment. Another showed a revoked member blocking a key. The defence against honest
restores, generations, took every reboot for a restore, so a power cut of three seconds at the relay stopped every
reagent until each absent worker had run.

No patch could mend that. If any worker may take a key while all the others are off, only the relay can tell it of
theirs. So one machine of the lab must be on. [The specification](../docs/spec/coordinator.md) has the result. The options
below were reasoned about, unless they have numbers.

## Where its records lie

| Option | Why, or why not |
|---|---|
| A journal with an identity of its own | The first plan. It needs a second election, set of mirrors, link, policy, backup and command to recover it, and a move must then change its key. |
| **The journal of the worker that hosts it** | Chosen. All of that exists, and is tested. `worker recover` brings the coordinator back, and a move changes the key by itself. The cost is that a move copies the claims, 17 bytes each, and that the host's restart replays them. |

The coordinator is still a type of its own, which returns records and answers. The roster or a queue can become further
records and questions. Tickets do not name the coordinator, since a worker can read only rosters that were sealed for it,
and each of those has all that the ticket's issuer knew.

## Against late and repeated messages

| Option | Why, or why not |
|---|---|
| A random attempt for each key, and a tombstone for each free | The first plan. Each job keeps its attempt, those queued under an earlier release have none, and tombstones stay for good. |
| The number of a committed entry, as the claims had | It goes back with a lost journal, which would then be ignored until it had caught up. |
| **A random turn for each worker, good for one batch** | Chosen. It is not even stored. A worker's journal needs only the keys in doubt, which 0.4.0 already recorded. The cost is that a key can wait for the batch before its own. |

Holding and spending in one call would save a round trip when a slot is free. It was not built: a repeat of that call
would look like a worker that had lost its journal, and asks again for a key that it has spent.

## What was wrong at first

The first five were found in the design and by its model, and the last by a regression script.

| Mistake | Second run | Fix |
|---|---|---|
| Appointments had one counter. | The relay shows a move only after a recovery. It outranks that, and brings back old claims. | A census outranks every move of an earlier line. |
| Any enrolment into a fleet with no worker was the first. | The relay hides a join, the ticket is issued again, and two coordinators open. | Only the very first ticket opens at once, and only the founder's. |
| Any key in doubt was freed. | A worker that has gone back is refused its own spent key, and then frees it. | Only a job that ended unstarted frees a spent key. |
| A move carried only the claims and the uploads. | The new host's roster lacks a worker that the last was waiting for. | It waits until its roster is level. |
| A worker that left its fleet kept its queue. | `fleet free` calls its held key unstarted. | Those jobs fail. |
| The look for rivals after an upload counted as leave to start. | Another worker uploads the key in the next 10 s. | It lets nothing start. |

## Measured

- Two of three nodes lose power, or one is patched while another is down, with a third of the workers off. Reagents then ran
  on 6 of 6 and on 4 of 4 running workers, with nobody's help.
- On loopback with three nodes, on a worker that is not the host, in three alternating runs at a load of about 50 on 32 cores.
  The new program was a quick build with assertions, and 0.4.0 the released one. One reagent's command took a median of 53, 78 and
  46 ms, against 54, 48 and 70 ms. A sheet of 500 in one slot was slower: 8.7, 9.5 and 11.6 s, against 5.6, 8.4 and 6.3 s. Each start
  now waits for a commit of the host, where it used to wait for two reads.
- The table alone, with 500 workers, one key to a record, assertions on, and a load of over 100 on 32 cores, in one run: a lookup
  took 0.4 µs among a thousand keys and 1.9 µs among ten million. Ten million took 350 MB, and 19 s to insert, which a
  restart of the host must do. Building the tree from sorted records, as the replay of jobs does, has not been tried.
