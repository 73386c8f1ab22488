# Where a late commit waits

**Problem.** `flood --crash-hot` [failed on a quiet host](starts-without-a-semaphore.md#with-cheaper-jobs-and-no-throttle), with the shims' semaphore and without it.

[A temporary patch](where-a-late-commit-waits.patch) logs each call to a mirror at every hop, and its script follows the longest waits. It sees every wait
exactly, so its figures are higher than those of the lab, which polls. The runs are the first 18 to 24 s of the drain with `--history 3000`, without link-time
optimization, on idle guests with 32 vCPUs.

| Mean ms for a call, in the 100 longest waits of each of three runs | With the semaphore | Without |
|---|---|---|
| From the worker through the lab's proxy | 4, 6, 6 | 190, 96, 230 |
| **In the router, on the way to the mirror** | **356, 606, 692** | **884, 1,633, 2,765** |
| In the mirror's own queue | 86, 175, 228 | 100, 92, 190 |
| The mirror's sync | 12, 7, 10 | 50, 62, 75 |
| In the router, on the way back | 39, 34, 33 | 36, 73, 96 |
| Until the worker reads it | 3, 3, 6 | 192, 55, 152 |
| The worker's own sync, meanwhile | 185, 34, 15 | 234, 256, 506 |
| The longest wait | 2,023, 1,953, 2,137 | 4,081, 4,787, 7,440 |

## Four causes

1. **A mirror read and verified a policy for every question.** A client that finds its worker absent asks each mirror for that worker's members, and mirrors that were
   away ask each other. In a profile of the first 9 s, that was over a third of the mirror's one thread. It now remembers the policies that it has verified, by the place of
   their entries, so there is nothing to invalidate.
2. **Each card looked at every queued job.** A card says what holds the worker up, and to find a job that could not be stored it searched them all. That was half of the
   busiest worker's loop. The scheduler now lists the jobs that are being stored, and a card looks at the next 64 users' jobs.
3. **Each folder that is removed [waits for the disk](spent-workspaces.md).** Up to 1,400 threads were blocked, and one sync took 3 s.
4. **Threads wait for a core.** With the others mended, single threads of workers and proxies still lost 300 to 900 ms, while 100 to 250 were runnable. Samples never found
   a worker's loop waiting for the disk. [The cause](starved-threads.md) was found later.

The push window, the links' pacing and the entries' signatures were suspects too, and did not show.

## Giving way

The semaphore is gone. A worker tells its shims how late its commits are: the time beyond twice its quickest and 20 ms. Before it claims a job, a shim waits for up to 16
times that, and a second at most, while `/proc/loadavg` shows both a queue for the cores and a great rate of new processes. A deep queue waits less for each job, so that
the busiest worker does not finish alone. Late commits are also spaced out while the slots have work in hand.

- **Lateness alone** was [the earlier design](starts-without-a-semaphore.md). On separate machines it is the relay that makes commits late, and idle slots would only add to the wait.
- **The queue for cores alone** would slow a sweep beside somebody's long computation, for no gain.
- **A limit on committed starts** acts a commit too late: by the first late one, each worker may have launched hundreds. These three were argued, and not measured.

| With causes 1 and | Factor | Threads a core | Longest wait, ms | Waits of over 700 ms | Jobs started | Commits |
|---|---|---|---|---|---|---|
| Nothing more, over 21 s | 0 | | 7,831 | 2,747 | 143,021 | 21,917 |
| | 4 | 3 | 1,606 | 243 | 73,280 | 46,480 |
| Commits spaced out | 4 | 3 | 1,241 | 123 | 116,855 | 42,412 |
| And a part of 3; the first 1.2 s are left out from here on | 8 | 2 | 1,191 | 12 | 84,633 | 48,403 |
| | 16 | 1 | 1,223 | 3 | 72,456 | 47,487 |
| And 2, 3, and jobs kept short, over 24 s | 4 | 3 | 3,545 | 41 | 134,453 | 37,703 |
| The same, with 80 ms in place of 20 | 8 | 3 | 1,307 | 24 | 153,501 | 31,314 |

Each row is one run. In the first second the mirrors are still opening, and the lab does not count a worker's wait for its first commit.

**A wrong guess.** At first the whole wait counted in a job's run time, as the semaphore's had. Tasks then passed for long ones, and took a commit for every second job. Now 50 ms of it count.

## The flood without faults

`sealrun-lab bench --nodes 3 --jobs 100000`, one run each. Each group is one guest. With the semaphore it took [23.5 to 29.1 s](figures-before-0.6.0.md#one-machine) on others.

| | Result at p99, s | Median | CPU for a job, ms |
|---|---|---|---|
| No giving way | 16.2 | 7.3 | 3.2 |
| Factor 4, three threads a core | 18.2 | 8.9 | 3.7 |
| That, without spreading the slots over the disk | 16.5 | 8.2 | 3.5 |
| Factor 4, three threads, commits spaced out | 15.8 | 7.5 | 3.3 |
| Factor 4, three threads, a queue deep from 32 jobs a slot | 16.4 | 8.1 | 3.6 |
| | | | |
| Factor 8, two threads, workspaces removed at once | 18.6 | 9.5 | 3.8 |
| That, with some removed later | 15.7 | 8.7 | 3.7 |
| That, with factor 16, one thread, deep from 16 | 15.3 | 8.9 | 3.7 |
| That, with no giving way | 13.2 | 6.3 | 3.1 |
| | | | |
| All causes mended, jobs kept short, no giving way | 13.2 | 6.9 | 3.1 |
| Factor 4, three threads | 13.2 | 7.6 | 3.3 |
| That, without spacing commits out | 13.6 | 8.1 | 3.4 |
| Factor 8 from 80 ms, three threads | 13.1 | 7.5 | 3.3 |

**The cores bind it now.** At 3.1 ms a job, 32 of them need 9.7 s, which is already more than NATS takes. Of that, 0.85 ms is in the clients and 0.3 in the nodes. The rest
is the busiest worker's last 8,500 jobs, which its four slots run at 2,700 a second.

## As built

The product has factor 16 and two threads a core, since the milder settings left waits of 1.3 and 3.5 s. These are all its runs, at b3a6543a, on one guest.
`sealrun-lab flood --crash-hot --history 30000` passed three times of three. Five were meant, and time ran out.

| Longest stall, ms | A job's end at p99, s | A newcomer's receipt at p99, s | Jobs interrupted by the crashes |
|---|---|---|---|
| 649, 928, 634 | 52, 53, 59 | 2.3, 1.6, 4.7 | 1,093, 2,642, 2,273 |

That strictness has a price. One run of the bench had a p99 of 15.3 s and a median of 8.6, at 3.7 ms a job. Its receipts had a p99 of 3.7 s.
Nothing here was timed on separate machines, under steady load, or for a single worker.
