# The figures of 0.6.0 on one machine

0.6.0 (063ef710) drains a flood sooner than 0.5.0 (bc8a5821), and passes F3. **It failed F1 in all three runs, and F2 in its one run.**
No run of the lab showed a second start, a wrong answer or a lost result.

## Method

Release builds ran in turn, 0.5.0 first, three times each with no warm-up. Each commit ran its own lab. The machines were two new, otherwise idle guests
with 32 AMD EPYC vCPUs, and everything ran as root on loopback. The first had Linux 6.18 and ext4, and ran F1 and then F3. The second, of the same image, ran
the rest, with each step in namespaces of its own. The disk was synced between the lab's steps. Cells give every run, in order.

| vCPU-seconds that the host withheld | 0.5.0 | 0.6.0 |
|---|---|---|
| First guest, nearly all during F1 | 121, 255, 278 | 24, 200, 138 |
| Second guest, where 0.6.0's runs include NATS's | 53, 4, 1 | 97, 21, 9 |

## F1: `sealrun-lab flood --crash-hot --history 30000`

All six runs failed, by the stall alone. The outage lasted the default 20 s.

| | 0.5.0 | 0.6.0 |
|---|---|---|
| A journal's longest stall, ms; the limit is 1,000 | **2,676, 1,293, 1,771** | **1,024, 2,062, 2,775** |
| The slowest answer to a request for status, ms | 2,676, 1,293, 1,771 | 686, 605, 589 |
| A job's end at p99, s | 85.6, 101.0, 90.9 | 53.4, 67.2, 57.4 |
| A newcomer's receipt: median, s | 0.14, 0.11, 0.10 | 0.42, 0.37, 0.37 |
| At p99, s | 9.3, 5.9, 6.6 | 2.4, 2.1, 1.4 |
| Workers killed | 167, 180, 152 | 64, 64, 57 |
| Jobs interrupted | 549, 258, 190 | 1,434, 1,980, 1,660 |
| Those of them that never ran | 488, 234, 176 | 1,320, 1,896, 1,582 |
| A node's peak memory, MiB | 186, 186, 187 | 186, 185, 189 |

The stalls differ in kind. A worker of 0.5.0 did not answer at all, while one of 0.6.0 answered but committed late. A kill interrupts about 28 jobs in 0.6.0,
against 1 to 3 in 0.5.0. Neither change was traced.

## F3: `sealrun-lab transfer`

| | 0.5.0 | 0.6.0 |
|---|---|---|
| Verdict | **fail**, pass, **fail** | pass, pass, pass |
| Bytes received for each; the limit is 1.05 | 1.014, 1.014, 1.015 | 1.016, 1.016, 1.015 |
| Small jobs' median when quiet, ms | 29.8, 39.1, 32.6 | 45.0, 23.9, 33.6 |
| Beside ten downloads, as a multiple; the limit is 2 | **2.44**, 1.79, **2.13** | 0.99, 1.48, 1.28 |
| The same for their p99 | **4.13**, 1.11, 1.20 | 0.99, 1.35, 1.20 |
| The slowest of them, s | 51.1, 0.7, 0.9 | 0.5, 0.8, 0.8 |
| The downloads together, MB/s | 272, 244, 273 | 256, 277, 265 |
| The worker's peak memory, MiB | 62, 63, 63 | 148, 140, 132 |

## F2: `sealrun-lab replay`

There was time for one run, of 0.6.0 alone. It was built with the `ci` profile, and had 12 cores. Builds and other tests used the other 20 during its 90 days,
but the release builds and those tests had ended before its storms. It took 738 s, of which the host withheld 141 vCPU-seconds from the whole guest.

**It failed three checks**, and none was traced. Each of 389,000 jobs ran once, through 86,000 retries, and all 360 expired requests were refused.

| Check | Measured |
|---|---|
| A node's memory, in the first and last 45 days | **75 and 104 MiB** |
| A million replays cause no journal write | **There was a write.** We did not read the entry. |
| The median job in a storm against calm; the limit is 1.1 | **1.28**: 74 ms against 58 |
| A worker's disk; a mirror's | 119 and 148 MiB; 305 and 355 MiB |
| A worker's memory | 49 and 54 MiB |

## Trivial jobs, beside NATS

The commands were `sealrun-lab bench --nodes 3 --jobs 100000` and, just before each run of 0.6.0, `nats-peer --nodes 3 --jobs 100000`.
The host withheld 40 to 51 vCPU-seconds from the first run of each of the three, and at most 17 from the others.

| | 0.5.0 | 0.6.0 | NATS 2.15.1 |
|---|---|---|---|
| Jobs a second | 4,166, 4,513, 4,755 | 5,406, 5,652, 5,978 | 6,894, 10,707, 10,252 |
| Results at p99, s | 23.3, 21.7, 20.6 | 18.1, 17.3, 16.4 | 14.3, 9.1, 9.5 |
| Receipts at p99, s | 6.9, 6.0, 4.8 | 7.7, 5.1, 5.3 | 11.0, 6.0, 5.7 |
| CPU for a job, ms | 4.3, 4.3, 4.1 | 4.0, 3.8, 3.6 | 3.4, 1.9, 1.9 |

## A single job, a large result and an idle worker

| Command | Measure | 0.5.0 | 0.6.0 |
|---|---|---|---|
| `sealrun run w1 echo text=… --wait 10s`, against `sealrun cluster up` | Median of 51, ms | 28.7, 20.4, 24.0 | 23.2, 24.1, 21.6 |
| The same, with `--key` | Median of 51, ms | 31.9, 23.6, 26.1 | 29.6, 28.1, 24.8 |
| `sealrun-lab object --mb 500 --untimed` | From the task's exit to the file, MB/s | 163, 232, 229 | 192, 177, 181 |
| | Its download alone, MB/s | 563, 827, 810 | 856, 874, 886 |
| | The disk's own rate, MB/s | 718, 2,913, 2,709 | 2,760, 2,396, 2,769 |
| `sealrun-lab footprint --nodes 1 --jobs 100` | A new worker's RSS, MiB | 22.6, 22.8, 22.5 | 27.4, 27.6, 27.4 |
| | After 100 jobs, without its shims | 24.3, 24.2, 24.1 | 29.5, 29.7, 29.6 |

An idle worker has grown by 5 MiB. A result of 500 MB reaches its file about a fifth more slowly, if we leave out 0.5.0's first run, in which the disk was slow.

## Functions and the server, in 0.6.0 alone

`bench/functions.py --rounds 1` ran with 32 slots. There was time for only one run of `calls` and `tiles`. Parsl gave no figure, and its error was not kept.

| Part | sealrun | Beside it |
|---|---|---|
| `single`: a function's median, ms | 12.6, 12.6, 14.0 | A command: 9.8, 9.9, 10.9 |
| `calls`: 20,000 | 8.4 s, with 132 s of CPU | Dask: 13.9 s, with 45 s of CPU |
| `tiles`: 5,000 | 20.3 s, with 615 s of CPU | `concurrent.futures`: 17.1 s, with 529 s of CPU |

In one run of the `ci` profile, 16 threads submitted 10,000 keyed jobs through `sealrun serve` to a worker whose one slot stayed busy. The server's RSS was then 88 MiB.
With one reader of `/v1/events?follow=true` it rose to **126 MiB**, and a restarted server with such a reader held 129 MiB. That misses the goal of 100 MiB.
