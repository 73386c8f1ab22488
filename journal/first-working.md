# The first working version

The tag `first-working` (8640be1) is the baseline for later work on speed. It passed `sealrun-lab chaos` with 200 workers
and 20,000 jobs. It already has mirrors, because they were built alongside the rest, so their cost is measured against a
variant without them.

Each comparison ran a release build of `sealrun-lab bench --nodes 3` on a separate 32-core machine (virtual AMD EPYC, no
AVX-512), three times a side, in turn. Cells give the median and the range. Every run passed its checks. Each comparison had
a fresh machine, so figures compare only within a table. CPU is in seconds for 1,000 jobs.

## The later version against it

The full flood, `--jobs 300000`. **This machine was noisy**: its cores waited 9 to 114 s in all for the host's in each run.

| | `first-working` | f015ee8 |
|---|---|---|
| Result p50, s | 17.1 (12.8 to 20.7) | 11.5 (10.9 to 24.0) |
| Result p99, s | 32.2 (24.8 to 37.0) | 20.0 (19.5 to 33.0) |
| Acknowledgement p99, s | 21.1 (15.4 to 24.5) | 6.0 (5.7 to 6.3) |
| Jobs/s | 9,152 (7,976 to 11,851) | 14,604 (8,928 to 14,995) |
| CPU | 2.44 (1.81 to 2.85) | 1.69 (1.66 to 2.58) |
| CPU of servers; workers and tasks; clients | 0.22; 1.85; 0.37 | 0.17; 1.24; 0.29 |
| Cores' wait for the host, s, by run | 65, 25, 57 | 114, 20, 9 |

Acknowledgements clearly come sooner. The medians overstate the other gains, because the later version had the quieter runs.
The two runs with a like wait (25 and 20 s) give a result p99 of 24.8 against 20.0 s, and CPU of 1.81 against 1.69.

f015ee8 had turn-taking and mimalloc, which were both [removed later](the-flood.md). The final version was not run in turn
with `first-working`.

## What mirrors cost

`experiment/no-mirrors` is `first-working` with the journal of 3231a4e, which commits on the local sync alone. It cannot
recover a worker or notice a restored disk. The cores waited 1 to 27 s for the host's in each run of both forms.

| Steady, `--jobs 3000 --rate 250` | Three mirrors | None |
|---|---|---|
| Result p50, ms | 6.2 (6.0 to 7.1) | 4.8 (4.5 to 5.4) |
| Result p99, ms | 8.2 (7.9 to 9.7) | 6.8 (6.6 to 8.0) |
| Acknowledgement p99, ms | 5.3 (5.3 to 6.4) | 4.7 (4.6 to 5.6) |
| CPU | 8.58 (8.43 to 9.52) | 5.86 (5.65 to 6.38) |
| CPU of servers; workers and tasks; clients | 3.63; 3.02; 1.92 | 1.11; 2.74; 2.01 |

| Flood, `--jobs 100000 --users 3000` | Three mirrors | None |
|---|---|---|
| Result p50, s | 5.2 (4.3 to 5.4) | 4.6 (4.2 to 5.6) |
| Result p99, s | 9.0 (8.2 to 9.8) | 10.9 (7.2 to 11.0) |
| Acknowledgement p99, s | 5.7 (5.5 to 6.6) | 10.8 (6.8 to 10.8) |
| Jobs/s | 10,836 (9,980 to 11,910) | 9,067 (8,978 to 12,156) |
| CPU | 1.93 (1.74 to 2.12) | 1.76 (1.75 to 2.06) |
| CPU of servers; workers and tasks; clients | 0.16; 1.50; 0.31 | 0.09; 1.37; 0.30 |

At a steady rate, mirrors add about 1.4 ms to a result and 2.7 ms of CPU to a job, nearly all of it on the servers. That is on
loopback: over a network, each commit also waits for a round trip. In a flood, where jobs share commits, they add 0.07 ms of
server CPU to a job, and their cost in time is lost in the noise. Two floods without mirrors were the slowest, because some
acknowledgements came only after 10 s. The cause was not found.
