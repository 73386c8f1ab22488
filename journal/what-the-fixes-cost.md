# What the fixes cost

This compares b0777545 (0.3.0) with 79325f16, which has most of the bug fixes that followed it. [f9465389](#at-f9465389) was timed later,
and [89626f29](#at-89626f29) last. These points are about 79325f16:

- **`flood --crash-hot` failed all three runs**, with journal stalls of 1.5 to 2.0 s against a limit of 1 s. 0.3.0 failed one of three.
- **A flood of trivial jobs has 0.43 of the throughput**, and takes 1.8 times the CPU, by the medians.
- A single keyed job takes about 2 ms longer. For one without a key, the ranges overlap.

## Method

Both are release builds, and the lab's own code is the same in both. They ran in turn, 0.3.0 first, three times each with no warm-up. The machine was a new,
otherwise idle guest with 32 AMD EPYC vCPUs without AVX-512, Linux 6.18 and ext4, and everything ran as root. Each run took these steps in order, and deleted
each flood's data and synced before the next step:

```console
$ sealrun-lab flood --crash-hot --history 30000
$ sealrun-lab bench --nodes 3 --jobs 100000
$ sealrun cluster up --dir p &
$ export SEALRUN_HOME=p/client
$ sealrun run w1 echo text=plain$i --wait 10s                # 51 times, after one job that was not timed
$ sealrun run w1 echo text=keyed$i --key K$i --wait 10s      # 51 times
```

`bench` had a third of its usual 300,000 jobs, to save time, so its figures do not compare with [the earlier ones](one-machine-flood.md). NATS was not run.
Each `sealrun run` was timed by the shell with `date`, which adds a process's start, and its output was checked.

Cells give every run, in order. The host withheld 53, 39 and 27 vCPU-seconds from 0.3.0's runs, and 82, 148 and 300 from 79325f16's.

## The flood with crashes

| | 0.3.0 | 79325f16 |
|---|---|---|
| Verdict | **fail**, pass, pass | **fail, fail, fail** |
| A journal's longest stall, ms | **1,049**, 948, 404 | **1,906, 1,489, 2,020** |
| When it came, s after the outage | 3.4, 19.4, 2.0 | 26.9, 28.8, 12.5 |
| A worker's slowest answer about its status, s | 1.1, 1.0, 0.7 | 3.1, 7.9, 4.6 |
| A newcomer's receipt: median, ms | 93, 98, 88 | 34, 35, 38 |
| Its p99, s | 1.6, 1.8, 1.5 | 6.3, 4.5, 5.6 |
| Its longest, s | 1.8, 4.4, 2.2 | 21.6, 8.9, 9.2 |
| A newcomer's cancel: p99, s | 0.7, 0.9, 0.7 | 4.7, 2.9, 4.2 |
| Its longest, s | 0.7, 3.9, 0.8 | 19.3, 12.5, 7.0 |
| Newcomers' jobs | 159, 125, 126 | 285, 288, 361 |
| A flooding job's end: median, s | 21.8, 13.8, 12.9 | 36.1, 35.9, 47.6 |
| Its p99, s | 34.6, 25.5, 24.6 | 61.2, 61.5, 81.1 |
| The last, s | 51.3, 43.1, 47.6 | 78.1, 80.6, 101.4 |
| Workers killed | 41, 33, 33 | 73, 73, 92 |
| Jobs interrupted | 267, 1,671, 67 | 1,415, 1,621, 2,902 |
| Peak RSS of a node, MiB | 99, 100, 94 | 104, 104, 96 |
| Of a worker | 112, 117, 100 | 102, 107, 105 |

The stall was the only failed check in each failed run: the checker found no job that ran twice and no wrong result. With `--crash-hot`, newcomers' waits
include their worker's restart, and are not judged. The form that judges them was not run. The lab kills workers and adds newcomers until the flood has
drained, so a slower run gets more of both.

## The flood without faults

| | 0.3.0 | 79325f16 | Ratio of the medians |
|---|---|---|---|
| Verdict | pass, pass, pass | pass, pass, pass | |
| Jobs a second | 10,409, 9,461, 11,212 | 4,371, 4,508, 5,469 | 0.43 |
| Result: median, s | 4.9, 6.2, 4.7 | 11.7, 11.1, 8.0 | 2.2 |
| Its p99, s | 9.4, 10.4, 8.7 | 22.3, 21.7, 17.8 | 2.3 |
| Receipt: median, s | 1.6, 1.7, 1.6 | 4.1, 4.5, 1.9 | 2.5 |
| Its p99, s | 3.1, 6.0, 4.9 | 12.7, 12.1, 6.6 | 2.5 |
| CPU a job, ms | 2.32, 2.59, 2.19 | 4.57, 4.12, 3.30 | 1.8 |
| In workers and tasks | 1.53, 1.80, 1.41 | 3.67, 3.18, 2.35 | 2.1 |
| In nodes | 0.20, 0.21, 0.20 | 0.25, 0.28, 0.28 | 1.4 |
| In clients | 0.58, 0.58, 0.58 | 0.65, 0.67, 0.67 | 1.2 |

## A single job

| `sealrun run`, ms | 0.3.0 | 79325f16 |
|---|---|---|
| Without a key: median of 51 | 16.7, 17.2, 18.5 | 22.0, 18.5, 17.8 |
| The longest | 18.2, 21.3, 24.3 | 24.8, 23.2, 26.9 |
| With a key: median of 51 | 20.8, 20.6, 20.7 | 22.9, 21.7, 22.4 |
| The longest | 23.0, 24.1, 23.2 | 26.6, 26.2, 31.3 |

## At f9465389

The method was the same, on another such guest. The host withheld 39, 33 and 10 vCPU-seconds from 0.3.0, and 62, 67 and 61 from
f9465389. Its stalls are longer than those of 79325f16, but the two were not run in turn.

| | 0.3.0 | f9465389 |
|---|---|---|
| The flood with crashes | pass, pass, pass | **fail, fail, fail**, by the stall alone |
| A journal's longest stall, ms | 966, 476, 420 | **6,979, 2,784, 2,193** |
| A newcomer's receipt: p99, s | 1.4, 1.4, 1.5 | 6.0, 9.5, 4.3 |
| A flooding job's end: p99, s | 35.8, 24.2, 25.8 | 59.8, 56.6, 54.8 |
| Peak RSS of a node, MiB | 109, 98, 86 | 142, 120, 131 |
| Without faults: jobs a second | 10,310, 10,047, 11,488 | 4,964, 4,158, 4,770 |
| Result: p99, s | 9.5, 9.8, 8.5 | 19.6, 23.6, 20.5 |
| Receipt: p99, s | 4.7, 3.5, 3.6 | 11.3, 11.2, 11.0 |
| CPU a job, ms | 2.35, 2.42, 2.15 | 4.03, 4.51, 4.07 |
| A single job: median of 51, ms | 19.4, 18.6, 19.7 | 19.7, 21.0, 21.4 |
| With a key | 20.2, 21.1, 23.4 | 22.7, 22.2, 23.6 |

## At 89626f29

In this commit, [shims take turns](bugs/journal-stalls-in-the-flood.md#the-fix). The method was the same, on another such guest. The host withheld
61, 33 and 46 vCPU-seconds from 0.3.0, and 140, 27 and 31 from 89626f29.

| | 0.3.0 | 89626f29 |
|---|---|---|
| The flood with crashes | **fail** by the stall alone, pass, pass | pass, pass, pass |
| A journal's longest stall, ms | **1,344**, 443, 501 | 452, 412, 420 |
| A newcomer's receipt: p99, s | 2.0, 3.6, 2.3 | 1.7, 2.1, 4.4 |
| A flooding job's end: p99, s | 41.3, 27.9, 28.0 | 109.3, 84.6, 85.9 |
| Workers killed | 48, 37, 37 | 344, 267, 275 |
| Peak RSS of a node, MiB | 93, 97, 95 | 79, 80, 78 |
| Without faults | pass, pass, pass | pass, pass, pass |
| Jobs a second | 11,310, 12,085, 8,714 | 2,869, 3,260, 4,112 |
| Result: p99, s | 8.7, 8.1, 11.3 | 34.2, 30.2, 23.9 |
| Receipt: p99, s | 5.9, 5.5, 4.5 | 2.7, 2.7, 2.7 |
| CPU a job, ms | 2.17, 2.06, 2.77 | 5.39, 4.86, 3.68 |
| In workers and tasks | 1.44, 1.34, 1.97 | 3.61, 3.26, 2.29 |
| In nodes | 0.19, 0.19, 0.22 | 0.79, 0.71, 0.57 |
| A single job: median of 51, ms | 16.0, 19.2, 20.2 | 22.2, 19.6, 17.3 |
| With a key | 18.3, 20.7, 22.0 | 22.5, 20.9, 19.8 |

No stall reached the limit, and receipts without faults come in half of 0.3.0's time. But by the medians, **the flood has 0.29 of 0.3.0's throughput**
and takes 2.2 times the CPU. f9465389 had 0.46 of it, on its own guest. These runs do not show how much of that drop the turns cause.
For single jobs, the ranges overlap.

## What is not known

No fix was timed by itself here, and no stall was traced. Nine tenths of 79325f16's added CPU is in workers and their tasks. That fits
[new folders for every job](a-workspace-for-each-job.md#a-service-that-holds-the-folder) (b4fed932), which cost 2 ms or more a job on ext4 in a development
build, but these runs do not show that it is the cause. The host also withheld more from 79325f16 in every pair, and we cannot tell how much that added.
