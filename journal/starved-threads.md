# Why threads starved beside a sweep

**Problem.** In `flood --crash-hot`, [single threads lost up to 900 ms](where-a-late-commit-waits.md) while only 100 to 250 were runnable on 32 cores.
A new trace of each worker's calls to its mirrors showed the same: a worker did nothing at all for 0.8 to 1.4 s, not even for its timers, and then found
every reply waiting.

## The cause

A sweep's task lowers its own priority to `nice 10`, runs for a millisecond and exits. [A small program](starved-threads.c) has six processes spawn such tasks on one core,
beside a thread that wants 4 ms in every 24. Each row is ten runs of 2.5 s on Linux 7.3.

| The tasks | The thread's longest turn, ms |
|---|---|
| Keep their priority | 179 to 294 |
| Take `nice 10`, as ours did | 5, 6, 15, 17, 23, 29, 284, **1,797, 1,920, 1,939** |
| That, and their parent calls `sched_yield` after each | 9 to 13 |

So the priority that was meant to protect the workers sometimes stopped them. Our reading, which we did not confirm in the kernel, is this. The scheduler runs
only threads whose virtual time is no later than the core's average. A task takes its time with it when it exits, so the average hardly moves, and a thread that is ahead of it
waits for as long as new tasks come. A parent that yields gives up its slice, which moves the average on.

An earlier form of the program tried more:

| Option | Longest turn, ms | |
|---|---|---|
| The thread asks for slices of 0.1 ms | 6 to 1,215 | |
| Tasks take `SCHED_BATCH` too | 6 to 2,314 | |
| The parents take `nice 10`, and tasks inherit it | 29 to 40 | A shim could not get its priority back for the next job. |

A shim now yields after each job that started ahead. Beside a long computation, that can cost each such job a slice.

## Three smaller causes

- **A lost probe.** With 1% loss and a mirror down, some commit loses its entry and then the probe that would show that. It waits for three timeouts' worth.
  We tried sending the first probe after a timeout twice.
- **A full entry waited for the gap between commits**, up to 250 ms, although nothing more could join it. We tried sending it at once.
- **The busiest workers get only their share of a core.** Their turns take 200 to 400 ms, and a commit needs two. This is what is left.

**The first two remedies are only [a patch](starved-threads.patch).** With them, two scripted stories of pools failed in the simulator, and we did not find out why.
The five runs below had both, and so did the last floods on separate machines.

## The flood

`flood --crash-hot --history 3000 --outage-s 4`, with the trace and without link-time optimization, on guests with 32 vCPUs. Each row is one run, and the two groups are two guests.
The hosts' share differs so much that these runs alone prove little. The full entry's change was not measured by itself.

| | Longest stall, ms | Waits of over 800 ms, from inside | A job's end at p99, s | Withheld by the host, vCPU-seconds |
|---|---|---|---|---|
| No change | **1,370** | 770 | 55 | 93 |
| Probes twice, and two experiments that space commits out | **2,421** | 444 | 74 | 84 |
| | | | | |
| Shims yield | 840 | 612 | 69 | 14 |
| That, and no [giving way](where-a-late-commit-waits.md#giving-way) | **2,413** | 2,684 | 53 | 95 |
| Shims yield, and probes go twice | 754 | 422 | 62 | 13 |

The waits from inside include each worker's first after the outage, which the lab does not judge.

**A wrong hope.** We meant to delete giving way. Without it, `bench --nodes 3 --jobs 100000` also had a p99 of 16.2 s against 15.1, and its receipts 9.2 s against 4.3.

## As built

These are five runs in a row of `flood --crash-hot --history 30000`, on one guest and without link-time optimization. The code is 059709d5 merged with 2d28c141.

| Longest stall, ms | A job's end at p99, s | A newcomer's receipt, median and p99, s | Withheld by the host, vCPU-seconds |
|---|---|---|---|
| 686 | 55 | 0.13, 10.1 | 66 |
| 633 | 57 | 0.16, 3.9 | 19 |
| 812 | 59 | 0.13, 15.9 | 37 |
| 857 | 55 | 0.10, 10.1 | 31 |
| **1,113** | 59 | 0.11, 3.5 | 2,922 |

**The fifth failed, so the bug stays open**, and four passes in five do not show a gain on the three in five before. That run's set-up took five times as long, but its drain
took no longer, so the host is no sure excuse. In four of these five stalls a mirror was unreachable. In the last, one entry waited for one of the other two. A timeout follows the mean round trip
up to 2 s, so a loss just after a slow spell is the next suspect.

Newcomers' p99 is worse than [b3a6543a's](where-a-late-commit-waits.md#as-built) 1.6 to 4.7 s. It includes their worker's restart, and we did not trace it.

The figures of `bench` in the manual are single runs in which shims yield, with none of the later changes.
