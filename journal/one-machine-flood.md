# The flood on one machine, after tuning for separate machines

The relay and the wire formats were changed for the flood on separate machines. This checks whether that cost anything on one machine,
and how much of the one-machine figure comes from workers taking turns, which separate machines cannot do.

All runs are `--nodes 3 --jobs 300000` on one idle guest with 32 EPYC vCPUs without AVX-512 and Linux 6.18. There were three rounds,
each in the order 8d14afa, NATS, c38f3e9, c38f3e9 without turns. Cells give the runs in order. All passed their checks.

| | Result p99, s | CPU a job, ms | Acknowledgement p99, s |
|---|---|---|---|
| 8d14afa | 20.9, 24.0, 22.2 | 1.82, 2.04, 1.91 | 6.2, 7.4, 5.5 |
| c38f3e9 | 19.6, 20.9, 20.6 | 1.72, 1.80, 1.78 | 5.5, 6.0, 5.9 |
| c38f3e9 without turns | 22.6, 20.8, 20.3 | 1.67, 1.57, 1.57 | 13.2, 12.7, 12.8 |
| NATS 2.15.1 | 29.1, 27.8, 27.9 | 2.03, 2.00, 1.97 | 16.5, 18.6, 17.6 |

- **The flood got no worse.** Both medians fell by 7%. The ranges of the p99 touch, and the guest waited longer for its host during
  8d14afa's two slower rounds, so that is no proof of a gain.
- **The goals are missed on this machine.** Against NATS the p99 is 0.74 and the CPU 0.89, where the goals are 0.5 and 0.7.
  Commit 6cd7d98 had 0.70 and 0.87 on a machine of this kind. On one with AVX-512 and Linux 7.3 it had 0.48 (11.0 against 23.1 s) and
  0.64 (1.09 against 1.71 ms). That machine was not measured again.
- **[Taking turns](taking-turns.md) does not explain the lead over NATS here.** Without turns the p99 is the same within the noise, and CPU
  is 12% lower. What turns gain is the acknowledgement. They were disabled by a folder at the table's path, which workers cannot open.
- **Steady load may be a little slower.** At 250 jobs a second the p99 was 8.8, 9.1 and 9.8 ms for 8d14afa, and 9.1 and 10.7 ms for c38f3e9.
  The 35 s allowed for each run was too short: it expired in five of the six, after the last job, and c38f3e9's third run printed nothing.

## Before and after the redesign of the code

In turn, on a noisy host, the result's p99 was 30.8, 25.9 and 19.8 s at e304f17, and 24.9, 39.1 and 21.4 s at 9dcf9df. NATS took 35.5, 32.2 and 29.7 s.
The runs differ by far more than the commits do, so this shows neither a gain nor a loss.

## Where a job's CPU goes, and the roofline

This is one profile of `bench --nodes 3 --jobs 50000 --workers 50 --users 1500`, on 8 cores of a busy machine, without link-time optimization.

| Part | Share |
|---|---|
| The task, from its exec to its exit | 31% |
| The shim's `clone` and `execve` | 6% |
| The rest of the shim, with about 35 system calls a job | 18% |
| The worker's loop | 17% |
| Its other threads, and all syncs | 7% |
| Clients | 9% |
| Nodes and mirrors | 8% |
| The kernel's own threads | 4% |

Any broker pays the first two. At 1.72 ms a job they are 0.64 ms, so 300,000 jobs need 6 s of 32 cores. All the parts need 16 s, and half of NATS's
28 s is 14. So the goal takes about 13% less CPU with no core ever idle, or nearly 40% less at today's use of the cores. No function of ours had 1% of the samples, and nothing was changed.

## After results began to take turns

**The flood is now slower than 0.2.0's.** These are `--nodes 3 --jobs 300000`, as release builds, in turn on an idle guest with 32 EPYC vCPUs.

| | Result p99, s | Acknowledgement p99, s | CPU a job, ms |
|---|---|---|---|
| 4b546fb | 18.9, 21.8, 23.2 | 5.0, 8.2, 6.6 | 1.72, 1.90, 2.04 |
| NATS | 26.1, 30.9, 30.7 | 19.2, 18.8, 21.9 | 1.98, 2.07, 2.29 |
| 5216667 | 24.6, 25.6, 28.4 | 14.6, 13.4, 19.0 | 1.89, 1.95, 2.22 |

That is 0.90 of NATS by the means. We did not find the commit that did it. The turns and [the changes for the stall](stall-after-an-outage.md#the-second-trace) are both candidates.

**The roofline above is too low.** Starts counted by the second show two phases. For 11 s or more all cores are busy, and the busiest worker, which has 51,000 of the jobs,
starts only a few hundred a second. It then needs 9 or 10 s more, since its four slots do 5,200 a second at best. So half of NATS's time needs that worker to go first, and
less CPU would not do. In a new profile the task and its spawn were 53% of the CPU, the rest of the shim 18%, the worker's loop 12% and the runner 3%. No function of ours had 1%.

We tried two switches before the turns, on a guest whose host withheld up to 279 vCPU-seconds a run, and kept neither.

| | Result p99, s |
|---|---|
| No change | 44.7, 40.8, 34.5 |
| Tasks keep their priority while over 4,096 are queued | 43.7, 21.3, 36.3 |
| [A smaller program](small-and-quick.md#later) | 28.9, 27.4 |
| That, with `CLONE_VFORK` | 22.0 |

The noise hides any gain. In the slow runs as few as 2,000 jobs a second started for up to 20 s, which we could not explain. `CLONE_VFORK` would also leave a shim deaf to a cancel while an exec is stuck.
