# The promises, checked again with the newest features

## The problem

The [outside check](outside-check.md) had no rule for pools, results that leave early, cached inputs, `--replace` or sets of cancels.
The rules for those were written from the manual, without reading the implementation.

## The list

[promises.md](../testing/outside/promises.md) maps P1 to P6, F1 to F3 and the manual to numbered rules, and says which are not checked. These are new:

| Rule | Promise | Source |
|---|---|---|
| 124 | A pool's job starts once, has one outcome and names its member. A pool runs no reagent. | P1 to P3, administrator.md |
| 125 | A result that leaves early arrives exactly as its task left it, also from the mirrors alone. | P5, P6, scientist.md |
| 126 | A job reads the input that it was given, whatever is cached. | reference.md |
| 127 | One replacement gets a failed analysis's key, and none gets that of a reagent that may have started. | P1, scientist.md |
| 128 | Once a worker has cancelled a job of a set, it starts no other. | guarantees.md |

## The method

Each feature has a *storm* on three real nodes. Homes repeat its story while these faults come in a random order, each after the last is repaired:
a node is killed, paused or emptied; all nodes are killed; and each worker is killed, stopped, crashed with its shims, restored or rebuilt.
Every command and each verdict on an answer is recorded, and each task reports its start to a counter outside the worker. At the end a new home asks for
every outcome again. No tag may start twice, no `started: false` may have a start, and each success must print its start's nonce.
Only a crash or a lost disk during the story excuses `interrupted`.

## The results at 8a322e48

| Run | Seeds | Size | Violations |
|---|---|---|---|
| The load | 3173243986 | 13,895 jobs, 13,810 starts, 15,646 retries compared, 3,565 forgeries, 1,476 proofs | 0 |
| The 99 scenes, with transfers of 256 MiB | 3582907554 | 2,243 checks, 2,738 starts | 0 |
| The five storms, ten times at once | Ten random ones | 10,129 starts | 0 |

Two storms failed in their first draft, both through mistakes of their own:

- **Sets of cancels** (seed 2834518158) waited 90 s for a start after a restore. The worker had paused its task of one slot, as
  administrator.md says that it does. The owner now runs `worker resume` after a restore or a rebuild.
- **Early results** (seed 1882827433) added a worker to a new home after stopping it, which fails. The home now adds it first.
  That draft had results of 160 MiB, and the six that succeeded arrived whole under the faults. They now have 20 MiB, so that ten runs fit on one disk.

## The repeat at a1d8c5ed

| Run | Seeds | Size | Violations |
|---|---|---|---|
| The load | 99212522 | 12,280 jobs, 12,206 starts, 13,599 retries compared, 3,013 forgeries, 1,258 proofs | 0 |
| The 99 scenes, with the Python package of 8a322e48 | 593788010 | 2,215 checks, 2,729 starts | 0 |
| The five storms, three times | 903247088, 1745441629, 1891026525 | 6,310 checks, 4,756 starts | 0 |

## Three hosts, steps, GPUs and priorities

Five more storms were written in the same way.

| Rule | Promise | Source |
|---|---|---|
| 129 | Three hosts give a reagent's key to one worker, and forget none. | P1, administrator.md |
| 130 | A pool on three hosts goes on without any one of them, and loses no job. | P6, administrator.md |
| 131 | A step gets its `many` files in order, also from the mirrors of a worker that is off. | tasks.md, reference.md |
| 132 | No two running jobs have one GPU. | tasks.md |
| 133 | A user's jobs start by priority, and then in the order of acceptance. | tasks.md |

Hosts are also frozen, cloned while they run, and cloned while frozen and then woken, which makes 28 faults in each of their two storms.

While they were being written, eleven runs passed on a development build with three hosts, with 22,029 starts. Two drafts failed through their own mistakes:

- **Working hosts** (seed 739771324) froze a host until a story had ended, although that host had some of the story's jobs. Commands then
  timed out, and `status` named the silent worker. Such a host is now frozen for 12 s.
- **GPUs** (seed 3320513533) granted two tasks with two `worker allow` commands, and the second replaced the first. Its jobs also took
  only 0.5 s, so few could outlast a restart. One in three now takes 5 s.

To see the new checks fail, a copy of the storms gave two GPUs one lock, sent the queued jobs as `normal`, and sorted a step's files.
Rules 132, 133 and 131 then reported 98, 19 and 69 violations.

## All ten storms at 2f787cd1

Each ran once, on a machine that was busy with other tests. The load and the other scenes were no part of this repeat.

| Storm | Seed | Faults | Checks | Starts | Violations |
|---|---|---|---|---|---|
| `hosts_in_a_storm` | 269955094 | 28 | 17,040 | 5,251 | 0 |
| `working_hosts_in_a_storm` | 1444064576 | 28 | 20,547 | 6,501 | 0 |
| `steps_in_a_storm` | 3439895646 | 16 | 2,217 | 684 | 0 |
| `gpus_in_a_storm` | 2822345993 | 9 | 322 | 64 | 0 |
| `priorities_in_a_storm` | 3429160936 | 9 | 928 | 298 | 0 |
| `pool_in_a_storm` | 957528910 | 14 | 5,831 | 1,405 | 0 |
| `early_results_in_a_storm` | 3128244815 | 9 | 41 | 8 | 0 |
| `cached_inputs_in_a_storm` | 1230082198 | 9 | 766 | 192 | 0 |
| `replacements_in_a_storm` | 3954425286 | 9 | 521 | 170 | 0 |
| `cancel_sets_in_a_storm` | 129760644 | 9 | 1,488 | 42 | 0 |

## What this does not show

- The check passed at 8a322e48, although [a pool's result lapsed early](bugs/a-pools-collected-result-lapses-early.md) there.
  No storm moves a clock, cancels a pool's job or [damages a cache](bugs/a-damaged-cache-fails-a-new-job.md).
- Storms lose no messages, cut no links and drop no unsynced writes. Their load is one to four stories at once, on one machine.
- A set of twelve cancels takes a moment, so few faults land inside one. No set is left for a worker that is off.
- The storm of inputs checks their bytes, but not that the cache was hit.
- No storm tries `--replace` on an open job, or with a second worker.
- Only one host fails at a time, and none reboots, is vouched for or is replaced. A clone is a copied folder on the same kernel, and never a machine with its memory.
- Commands get 90 s, so nothing here checks that a takeover takes 15 s. A fault falls on each host in turn, whether or not that one leads.
- Steps join under a thousand files, and name no left job and no pool's result.
- GPUs are names with lock files. They and priorities are tried on one worker with one user, so not in a pool or with `fleet allow --urgent`.
- No storm has been run against a program with a planted bug.

Ten runs are too few to rule out a rare false alarm, so storms are played only when they are named, and CI plays none.
