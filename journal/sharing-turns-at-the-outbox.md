# Sharing turns at the outbox

A trivial job cost its client 1.3 to 1.5 ms of CPU, against a budget of 0.5. **It now costs 1.1 to 1.2, so the budget is still missed by far.**
The same turns made several commands cost 1 to 3 ms for each job that they named. This page follows [what a waiting client costs](what-a-waiting-client-costs.md).

## Where the time went

A *turn* is one visit to the outbox. It makes about 35 system calls before its work begins, to see whether another process or a tool has changed
anything, and most turns also wake a thread. These are the shares of a client's CPU at 46fe29b6, in a run of 15,000 jobs that lasted 4 s:

| Cost | Share | Change |
|---|---|---|
| Turns that only read, with their threads | 14% | Waiting calls share a turn. A submission with no key skips one for each worker. |
| Saving the requests, with three syncs for each user | 12% | None |
| Signatures, sessions and hashes | 13% | aws-lc signs. |
| Saving news | 10% | Such a turn decides nothing, so it no longer lists the copies. Every turn reads the folder's stamp twice less. |
| Dialling a relay that is down | about 7% | None |
| Reading back outcomes of over 4 KiB | 5% | They are read from the records that are in memory until the next sync. |
| Looking at the home every second | 2%, and up to 18% in a run of 21 s | One visit to a thread looks at all of a process's homes. |

The last change helps only a process that has many clients, as the benchmark's do. A user's single client gains nothing from it.

A turn serves only calls that were made before it began, so each still sees all that was saved earlier. A call that commits is served only with the
lock. A turn that has the lock takes on no further call after 10 ms, since other processes may be waiting.

## The benchmark

`sealrun-lab bench --nodes 3 --jobs 100000`, with `--profile ci` on 32 AMD EPYC vCPUs. The commits ran in turn, and every run passed the checker.

| | Clients, ms a job | Jobs/s | Results at p99, s |
|---|---|---|---|
| Before (bfc4428d) | 1.44, 1.46, 1.31 | 5,394, 5,185, 5,649 | 18.2, 18.9, 17.4 |
| After (94bb4a6b) | **1.21, 1.12, 1.20** | 5,172, 5,914, 5,146 | 19.0, 16.6, 19.1 |

The client saves 17%, and the rate is no better. **The changes were not timed one by one.** One smaller run on a busy machine had all but the
last, with turns shared only for finding workers. Its clients took 0.24 ms a job to fill their outboxes, against 0.33.

## Commands

`bench/commands.py` times each command and its Python twin. These are single runs on a busy machine, so only CPU time and memory mean much.
"Before" already had the lighter turns for news.

| CPU, s | Before | With shared turns |
|---|---|---|
| `delete` of 5,000 keys | 5.1 | 2.2 |
| `repair` of a new home, for 10,000 jobs | 7.6 | 3.1 |
| A sheet of 5,000 rows that each name another job's file | 14.7 | 7.6 |
| Collecting 5,000 rows | 10.9 | 10.1 |

The survey showed five more costs:

| Before | Cause | Change |
|---|---|---|
| An input of 30 doubled links was not refused within 100 s. | The walk reached its limit only after 1,250,000 paths. | A count goes first, and walks each linked folder once. |
| 5,000 gathered `run` calls of Python took 790 to 850 MiB. | Each `async fn` that passed a future on doubled its size. | They are boxed. The future of `status` fell from 97 to 6 KB. |
| `as_completed` took 17 s for 5,000 keys, and 1.8 s for their IDs. | It found them one by one. | It finds 256 at a time. |
| Repeating a sheet of 40,000 keys took 18 s of CPU, and 63 s from a new home. | An open row is carried into each new segment, and each lookup opened and read all its copies. Each roll has the pending rows looked up again. | Segments stay open during a turn, and the history remembers whose record lies where. |
| A first run of that sheet took 410 MiB. | Ended rows stayed in memory, and a roll held what it carried three times. | All but the last 2,048 may leave, and a roll holds one copy. |

The doubled links are now refused in 0.05 s. **Python's two changes have not been timed.** The sheet of 40,000 keys, with results of 3 KB, ran once more
at 78b6d0e0, which also has other changes:

| | CPU before, s | After | Memory before, MiB | After |
|---|---|---|---|---|
| The first run | 12.5 | 11.4 | 410 | 325 |
| A repeat | 17.7 | **5.6** | 484 | 494 |
| Collecting it | 75.8 | **46.8** | 616 | 571 |
| Collecting it again | 48.9 | 30.8 | 509 | 524 |
| A repeat from a new home | 63.3 | **20.4** | 640 | 380 |

The last is still more than proportional, since 5,000 rows took 1.2 to 1.6 s.

## What is left

- **The rest of the client's profile is flat.** With 11 jobs for each user, opening the home, its sessions, the dials and the synced save alone take
  over half of the budget. Reaching 0.5 ms needs fewer guards for each turn, or a notice from the kernel in place of looking.
- **Collecting is bound by the file system.** Each row makes two folders and four syncs, on 64 threads that contend in the kernel. One sync of the
  file system for a group of rows was not built.
- A repeat of a sheet holds all its rows in memory, at about 12 KB each with results of 3 KB.
- The `x-wing` crate expands its private key for every decapsulation. The curve library's AVX-512 code needs a flag for the whole build. Each would save
  about 1% of a party's CPU, by estimate, and neither was tried.

## Small jobs beside downloads

`sealrun-lab transfer` failed three times for 0.5.0, with small jobs' median at 2.0 to 2.6 times their usual. It passed three times at 94bb4a6b, on the
machine of the benchmark above. The earlier commit was not run beside it, so the cause of the difference is not known.

| | Median, quiet and beside the downloads, ms | Ratio | Slowest, s | Downloads, MB/s |
|---|---|---|---|---|
| As built | 30, 42 | 1.41 | 0.7 | 286 |
| | 32, 53 | 1.69 | 0.8 | 297 |
| | 39, 49 | 1.23 | **72.6** | 269 |
| Downloads saved in memory, at half the size | 30, 58 | 1.95 | 0.6 | 679 |
| Downloads may use a quarter of a shared disk's time, and not half | 57, 45 | 0.79 | 0.7 | 187 |

A second run of the last row was stopped after 170 s, unfinished. So one run in three misses the goal of 1.5. The quiet median itself varies
twofold, which hides what a smaller share of the disk gains, and saving in memory did not help in its one run. The share was left as it is.
The slowest job led to [a bug](bugs/an-outcome-that-overtook-a-late-receipt-waits-for-a-sweep.md), and the test has not run since that fix.
