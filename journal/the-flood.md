# Draining the flood

The goal was a p99 wait of half that of NATS. **It is met narrowly on one machine, and missed on another.** The current figures are in
[performance](../docs/performance.md). All runs here are 300,000 jobs on 200 workers and 3 nodes, on 32 virtual cores.

Measuring was the hard part. One machine was shared with builds and tests. Fresh machines differed threefold: on hosts
without AVX-512 and with overcommitted cores, a spawn cost 3 to 5 ms in place of 1, most of it waiting for the
kernel's task-list lock. Two series of experiments were lost that way. Figures below are single runs unless they link to a
series.

## Where the first version stood

p99 25.4 s and 1.82 ms of CPU a job, beside NATS's 32.0 s and 2.21 ms on the same machine. The busiest worker had
delivered only half its results after 20.8 s. It has 17% of the jobs and four slots, so it needs about 11 s on an idle
machine. The kernel gave it the same share as the other 199, and it then finished alone.

## Wrong guess: it is the tasks' priority

| Variant | p99, s | CPU, ms a job |
|---|---|---|
| None | 25.4 | 1.82 |
| 100 ms between commits, 1,024 starts ahead | 25.6 | 1.87 |
| That, and tasks at nice 0 to 19 by queue length | 45.0, 27.7 | 3.56, 2.07 |
| That, with nice -19 to 0 | 24.1 | 1.81 |
| That, with 100 µs time slices for long queues | 24.3 | 1.79 |

Nothing helped, and lowering priorities hurt. The p99 wait for a *receipt* was 15 s, which gave it away: the busy worker's
tasks were not the ones waiting. Its mirrors' replies sat in one queue behind 100 MB of requests, so it could not commit
the starts.

## A connection for the journal (b4e6a1b)

With that, the p99 wait for a receipt fell to about 12 s, and in the outage test, on a quieter machine, the longest
stall fell from 7.6 s to 1.1 s. Bounding the retry margin took it to 0.65 s. It costs each worker one more connection.

## Taking turns on one machine (built in f015ee8, removed in 9ee0e17)

Workers with sweeps of short jobs went longest first, and held no more slots than five eighths of the cores. This only
matters where many workers share a machine, as they do in the benchmark and rarely will in a lab. [The ablation](ablations.md)
has the flood without it.

| Slots shared, as a share of the cores | p50, s | p99, s | Receipt p99, s |
|---|---|---|---|
| No limit | 10.3 | 23.6 | 11.7 |
| 60% | 13.5, 11.1 | 22.9, 19.9 | 6.6, 5.7 |
| 40% | 14.1 | 23.4 | 5.9 |
| 60%, short time slices for the longest sweep | 13.1 | 21.8 | 6.0 |
| 60%, nice -10 for the longest sweep (needs root) | 11.4 | 18.4 | 6.6 |

Other work took 7 to 11 cores in these runs, so they rank little. We rejected lowering priorities by queue length on other
grounds too: a lone worker beside a busy aligner would pay for it.

**The first form was a mistake.** It assumed that a slot uses a core. With 500 workers and 1% loss, the sweeps whose turn it
was mostly waited for commits, and the p99 rose from 27.5 s to 50.3 s. Letting the limit grow while cores were idle
(9ebaafb) brought that test to 26.0 s.

**The second form lost too.** On the full flood it gave p99s of 19.8 to 24.0 s, and at 100,000 jobs the ablation could not
tell it from none. On [realistic jobs](scale.md), which mostly sleep, it raised the added wait from 4.9 s to 25.8 s. We could
have limited it to tasks of under 5 ms, which would have fitted it to the benchmark and to nobody else. We removed it.

**Removing it had a cost that we saw only afterwards.** With it, the outage test met its limits: a stall of 0.65 s, and 1.4 s
for a newcomer's receipt. Without it they are 3.6 s and 12.6 s, one run each. The likely cause is that 2,000 slots then
compete with the hot worker's own thread for 32 cores. Bounding the CPU that tasks take, by what they really use, may be the
form that wins on both kinds of traffic.

## The allocator

glibc's allocator was a tenth of the samples outside spawning. mimalloc (d9ea837) halved that share, which is about 3% of
the whole and under the noise. It took an idle worker from 12.8 to 15.3 MiB, so `sealrun` went back to glibc (5955fad). The
lab's drivers, which each host 280 clients, keep it.

It was [built a third time](taking-turns.md), and stayed.

## Why the goal seemed out of reach at 9ee0e17

| Part | CPU, ms a job |
|---|---|
| Tasks, keepers and the runner's thread | 0.85 to 0.9 |
| Workers' own threads and syncs | about 0.25, by subtraction |
| Clients, with signing and the lab's recorder | 0.28 |
| Relay nodes and mirrors | 0.14 |

- Half of NATS's p99 is 14 to 16 s. At 1.5 ms a job, 32 cores need 14 s with perfect packing.
- A bare loop that only spawns the task in 200 processes reached 13,600 to 17,200 jobs/s, which is 17 s or more
  ([what a spawn costs](spawn-cost.md)).
- Nothing moves in the first 1.5 s, while parties wait out their redial delay. Shortening it would bring back the
  reconnect storm. NATS's clients are connected before its clock starts.
- Outside spawning the profile is flat. No function has over 3% of the samples; the largest groups are wake-ups, copying,
  BLAKE3 and curve arithmetic.

That version had a p99 of 21.7 s, 0.71 of NATS's. Its limit was again the busiest worker, which finished alone.

## Where it stands at 6bf86d9

The busiest worker now ends with the others (we also wrote that it starts at once, which [was wrong](#the-busiest-worker-did-not-start-at-once)). What is left is CPU: 300,000 jobs at about 1.5 ms inside the
clock take 14 s of 32 cores, and a tenth of the machine is left idle on purpose.

| Part | Share of samples |
|---|---|
| The task's own process; half is its C library probing the processor, which traps in a virtual machine | 36% |
| Keepers: clone, the first half of exec, reaping, pipes | 16% |
| Workers' own threads | 13% |
| Clients | 10% |
| Nodes and mirrors (this profile still had [separate threads](after-an-outage.md)) | 9% |
| Idle | 10% |
| Syncs, the runner's thread and the rest | 6% |

**We overrated our CPU savings.** Single runs showed a job falling from 1.56 to 1.34 ms with cores kept, reports gathered and
mimalloc. An hour later the same kind of build took 1.65, and a bare spawn loop had slowed from 659 to 826 µs: much of the gain
had been the host. In turn with the older version on a second machine, CPU a job did not change (1.67 and 1.65 ms), and the p99
fell by 14%, from 22.7 to 19.5 s. We did not profile that machine, and do not know why it packs the work less well.

mimalloc is back in `sealrun` (c095a22). Whole-program optimisation with one codegen unit showed no gain in one run (17.3 s),
and took over 11 minutes of CPU to build. Not tried: sending the third mirror its entries lazily, and preparing a slot's next
process while the last one runs.

## The busiest worker did not start at once

A trace of e8c15ad showed that it ran **no job for its first 4 s**, and for 10 to 12 s if less of the machine was left idle.
Its starts were in the log behind 16 MB of its own acceptances, and with a 2 MiB window and starved relay threads a commit took
1 to 2 s. But starts made ahead were taken back after 250 ms without a finished job. So it took them back before they had
committed, and made new ones at the end of the queue. That fault had also spoiled our earlier trials of priorities.

Single runs on a drifting host; the p99 follows the CPU time, so read the two together.

| Step | p99, s | CPU, ms a job |
|---|---|---|
| e8c15ad | 17.2, 17.2, 17.8 | 1.62, 1.57, 1.68 |
| [Paced backlogs](after-an-outage.md), and starts that outlast a slow commit (0ddbf81) | 15.2 | 1.51 |
| 1,024 ahead (acf598d); 6% idle | 14.8 | 1.42 |
| A window of 8 MiB (ea685a0) | 14.4, 14.3 | 1.42, 1.42 |
| Fewer allocations in keepers (3b06cd6) | 13.3 | 1.29 |
| That, with 1 ms time slices for the longest sweep | 13.6 | 1.31 |
| That, with the other sweeps as `SCHED_BATCH` | 14.2 | 1.37 |
| Short slices, and a scheduling group for each of its keepers (`setsid`) | 13.5 | 1.34 |

Before the fix, `SCHED_IDLE` for the other sweeps gave 20.9 s, and a group for every keeper 22.8 s. On the second machine the groups cut a
keeper's wait for a core from 220 to 50 µs, and the p99 from 19.4 to 18.3 s on a noisy host. They were not kept: the kernel
ignores them under systemd's CPU controller (sched(7), autogroup), so they would have helped little but the benchmark.

With the start mended, we tried again to leave less idle. The busiest worker then slows down and finishes alone.

| Idle, aimed at | 10% | 6% | 3% |
|---|---|---|---|
| p99, s, in turn on a fast host | 8.55, 8.74 | 9.09, 8.48 | 9.76, 8.97 |
| The busiest worker's p50, s | 5.1, 5.2 | 5.6, 5.0 | 6.5, 6.2 |

## Why the rest is out of reach

| Part, at 302eb01 | Share of samples |
|---|---|
| The task's own process | 44% |
| Keepers, with the first half of each exec | 15% |
| Idle | 10% |
| Workers' own threads | 10% |
| Clients | 8% |
| Nodes and mirrors | 7% |
| Syncs, the runner's thread and the rest | 6% |

- **Spawning is 59%, and NATS pays it too.** Everything that seals, signs, routes and syncs is under a third, and no function
  of it has 1% of the samples. Halving all of it would take a sixth off the wait.
- **The idle tenth cannot be spent.** The busiest worker has 51,000 jobs and four slots, and needs the whole drain at the speed
  that it reaches on a machine nine tenths full.
- **The ratio is the host's as much as ours.** NATS's servers wait for syncs and we wait for spawns, so the dearer a spawn, the
  closer the two come. That fits the second machine, which spawns slowly and where we reach only 0.7.

[Mirror writes sent by the worker](thin-uplinks.md) were the last design to be tried, and made no difference. Preparing a slot's next
process while the last one runs might speed the busiest worker by 6 to 15%, by the profile, and so free some of the idle tenth. It was
not built: it would put a half-started task beside every running one, for about 3% of the wait.
