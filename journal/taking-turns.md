# Sharing one machine between sweeps

**Problem.** With 200 workers on 32 cores, the flood's p99 was 20.6 s, and the machine was half idle or more for the last 8.
The kernel gave the busiest worker, with 17% of the jobs, the same share as every other, and it then finished alone. In the
outage test the same crowding starved the workers' own threads: a journal stalled for 3.6 s.

An earlier form of taking turns was [built and removed](the-flood.md). **Removing it was a wrong guess.** Its runs had shared
the machine with other work. Dividing their CPU time by the cores showed that they were already packed almost perfectly, and
that only the noise had hidden the gain. This time every run had the machine to itself.

All figures are single runs of `sealrun-lab bench --nodes 3 --jobs 300000`, within 30 minutes. A spawn loop that we timed
later showed the host's own speed drifting by up to a third, so small differences mean little.

| Step | p99, s | CPU, ms a job | Idle | Busiest worker, jobs/s |
|---|---|---|---|---|
| No turns (e5d5bcb) | 20.6, 21.9 | 1.56, 1.60 | 4%, then 75% | 5,400 once alone |
| Turns, steered to 35 to 42 runnable threads; reports gathered | 17.5 | 1.61 | 15% | 3,500 |
| Steered to 32 to 35 | 19.6 | 1.72 | 24% | |
| The first, with [slots that keep their core](spawn-cost.md#staying-on-one-core) | 16.6 | 1.52 | 16% | 4,250 |
| Steered to 7% idle; started jobs count; a cheaper look at the queue; mimalloc | 15.6 | 1.41 | 7% | 3,500 |
| Steered to 3% idle | 16.0 | 1.34 | 5% | 3,100 |

## What was wrong with each signal

- **Slots** assume that a task uses a core. That made sleeping tasks five times slower in the first form. Now a task takes
  turns only if one of its last 32 runs used half a core, by `wait4`. One is enough, because few manage it on a crowded machine.
- **Runnable threads**, which `make -l` uses, stayed near 45 while 15% of the cores' time was idle. We did not find out why;
  the scheduler's delayed dequeue would explain it. Idle time is the thing that we care about, so we steer by that.
- **Queue length alone** let a small sweep vanish from the table once all its jobs were started ahead. The last 150 workers
  then all ran at once, and the busiest fell to 560 jobs a second. Started jobs now count.

## Why a tenth stays idle

The fuller the machine, the longer the busiest worker's tasks queue for a core. At 7% it finished 3 s after all the others.
At 15% it kept up, and the others were late. A tenth is between them, and there they end together.

`SCHED_IDLE` for the other sweeps would avoid that choice. It was not built: an ordinary account cannot undo it (sched(7)), so
a job that turned out to be long would starve beside any other work.

## Who pays

Jobs of equal size finish at the same overall rate in any order that keeps the cores busy, so the mean wait does not change.
A small sweep waits for larger ones, for 30 s at most. It also loses less in a crash, because its jobs are still only
accepted: in the outage test, jobs that were interrupted without having run fell from 1,401 to under 30.

Chosen in 724cab6 and 10c7c1f. The design without turns is their parent.
