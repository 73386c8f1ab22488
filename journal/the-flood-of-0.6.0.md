# The flood of 0.6.0

## The question for separate machines

What does the optimised build of 0.6.0 add to a job's wait at p99, against NATS on the same machines, and with a node killed? The goals are a quarter
of NATS's added wait, a third with a node killed, and a newcomer's receipt in 2 s. [The last figures](the-flood-on-the-merged-code.md) were of builds without
link-time optimisation, and had one run of NATS beside them.

One machine cannot answer, since the tasks take the nodes' cores. [The smallest cluster that can](the-flood-without-turns.md) has 3 nodes of 4 cores and 36
generators of 8. The plan is to run sealrun and NATS in turn, three times each, and then sealrun with a node killed, up to three times. Every run is kept.

## The answer

**All three goals are missed.** The release adds 0.52 of NATS's wait by the means, and 0.42 even if its best run is set against NATS's worst. With a node killed it adds 0.68
of what an unharmed NATS does. A newcomer's receipt took over 2 s at p99 in every run.

This is 063ef710 in a full release build, and nats-server 2.15.1, on one cluster of AMD EPYC guests, with TLS and a real 40 ms. The columns are in the order run, and
no run was left out. The nodes were taken as they came. The last three runs killed the third, second and first node, 5 s after the start. The cluster cost about 110 core-hours.

| Seconds, unless marked | sealrun | NATS | sealrun | NATS | sealrun | NATS | Killed | Killed | Killed |
|---|---|---|---|---|---|---|---|---|---|
| **Added wait, p99** | **15.3** | **35.4** | **23.7** | **33.8** | **15.0** | **34.1** | **24.2** | **19.6** | **26.9** |
| Its median | 7.5 | 27.3 | 6.4 | 26.1 | 7.5 | 24.2 | 10.5 | 9.6 | 12.8 |
| Its maximum | 17.1 | 36.6 | 32.3 | 35.3 | 18.3 | 35.0 | 36.7 | 23.5 | 30.4 |
| Its p99 on the median generator | 14.9 | 35.3 | 13.6 | 33.6 | 14.7 | 34.1 | 24.0 | 19.2 | 26.5 |
| Its p99 for results of 1 to 16 MiB | 16.0 | 35.6 | 27.8 | 33.6 | 16.4 | 34.2 | 31.9 | 20.9 | 28.7 |
| Against the order submitted, p99 | 22.4 | 40.4 | 26.9 | 38.0 | 26.0 | 38.0 | 26.2 | 26.7 | 32.2 |
| The whole wait for a result, p99 | 64.3 | 64.7 | 65.6 | 65.3 | 71.7 | 66.6 | 67.4 | 69.5 | 76.1 |
| The last result | 115 | 103 | 116 | 101 | 124 | 103 | 121 | 120 | 124 |
| Receipt, p99 | 15.3 | 7.9 | 14.4 | 6.3 | 15.1 | 6.3 | 24.4 | 20.1 | 27.1 |
| A newcomer's receipt, p99 | 2.4 | | 5.3 | | 2.1 | | 4.4 | 4.2 | 5.2 |
| A newcomer's cancel, p99 | 2.0 | | 8.2 | | 2.0 | | 4.3 | 4.4 | 5.9 |
| The longest commit of any worker | 3.5 | | 3.3 | | 3.9 | | 4.1 | 5.1 | 7.8 |
| Results a second from 5 to 14 s, thousands | 18.4 | 0.2 | 19.1 | 0.4 | 18.1 | 0.1 | 10.1 | 11.2 | 7.1 |
| The most that a host took of a node in the first 15 s, % | 12 | 4 | 11 | 7 | 10 | 4 | 29 | 8 | 9 |

The checker passed all nine runs: every result was right, and no job ran twice. In each of sealrun's, 300,200 jobs succeeded and the 200 that newcomers cancelled ended as cancelled.

## What the counters show

Nothing was profiled, and no change was tried.

- **The wait is still for admission.** In five of our six runs, the receipts' p99 is within 0.5 s of the added wait's. In the runs with no node killed, the nodes computed with 69 to 77% of their cores
  in the first 15 s, tunnels included. [The last page](the-flood-on-the-merged-code.md#what-binds-each-goal) says what binds them.
- **One generator set the 23.7 s.** Its own p99 was 31.8 s, and that of every other at most 14.3. It had 3% of the jobs, and its host took 64% of its cores in the first 20 s. That is the likely cause, but it was not traced.
  In our first run another lost 54%, and was only 1.5 s later than the median. The slow one lost 60% in the next run of NATS, and was also 1.5 s later. Our generators spend about 7 ms of CPU on a job, and NATS's 2.3, so a slow machine would cost us more.
- **The slowest jobs gain nothing over NATS.** They wait for the busiest workers' own slots, which takes about 60 s at p99 under a perfect broker. The last result comes 12 to 21 s later than in the next run of NATS.
  By the lab's count, the busiest worker's order of starts alone needs 109 to 110 s under sealrun and 97 to 98 s under NATS. We did not look into why those orders differ so much.
- **The ratio is far from the 0.22 of [bf9b6d9](figures-before-0.6.0.md#the-flood-on-separate-machines).** NATS took 56 to 58 s on that cluster, which explains much of it. That commit also added less than this one, 11 to 14 s,
  although NATS found its hosts slower. The two were never run in turn.
