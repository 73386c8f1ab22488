# Figures of 0.2.0

This was the manual's page on performance at that release. Its NATS did not yet gather results, so its ratios are too kind. sealrun runs with its
defaults, so sealing, signatures, syncs, three mirrors and the sandbox are on. The peer is 3-node NATS JetStream 2.15.1
with `sync_interval: always`, which signs and seals nothing. [bench/](../bench/README.md) says exactly what it does.
Every run checks each result, and that each job ran once.

Unless a section says otherwise, the build is a release build, and the machine is a KVM guest with 32 AMD EPYC vCPUs,
128 GiB and one virtio disk, with all parties on loopback. Cells give the median of three runs, and then the range. The
hosts are shared, so compare only figures that stand in one table.

## The flood on separate machines

An outage ends with 300,000 jobs queued. A job's *added wait* is how much later its result comes than under a perfect
broker that starts the jobs in the same order. Three nodes have 4 cores each, and twelve machines of 8 cores run 3,500
worker processes and 9,000 users. All are AMD EPYC virtual machines, joined by tunnels that use their own cores, and
their speed varies with their hosts' other work.

With TLS and a real 40 ms, sealrun and NATS ran in turn seven times, on two clusters: three times at commit eac4c9f and
four at 9dcf9df.

| Seconds at p99: the median, and the range | sealrun | NATS | Goal |
|---|---|---|---|
| **Added wait** | **25.4** (24.1 to 28.8) | **62.9** (47.4 to 89.4) | Half of NATS's: met, at 0.40 |
| Against the order submitted | 28.4 (25.6 to 31.5) | 84.7 (72.6 to 106) | |
| Receipt | 24.4 (22.3 to 29.0) | 10.1 (7.1 to 10.8) | 6: **missed** |
| A newcomer's receipt; cancel | 2.5; 2.1 | | 2: **missed** |

The ratio within a pair was 0.30 to 0.54. In the three pairs in which NATS took over 80 s, a host took up to a fifth of
one node's cores. In the other four, the ratio was 0.42 to 0.54.

The next runs are of commit eac4c9f. All but the first have 40 ms and 1% loss, and no TLS.

| Seconds at p99, for each run | Added wait | Receipt | A newcomer's receipt; cancel | Goal for the added wait |
|---|---|---|---|---|
| With TLS, after an outage of 20 minutes | 24.2 | 24.4 | 2.1; 1.6 | |
| No other fault | 26.0, 27.0, 25.1 | 25.2 to 27.3 | 1.7 to 2.0; 2.2 to 3.0 | 10: **missed** |
| With `require_key` on a tenth | 39.0 | 19.7 | 2.2; 4.6 | |
| With a node killed after 5 s | 37.2, 49.7, 32.8 | 32.7 to 52.9 | 1.9 to 11.4; 3.0 to 11.7 | 15: **missed** |
| With one node's network at 300 Mbit/s | 30.4 | 30.2 | 6.2; 3.7 | 15: **missed** |
| With one node's disk at 30 MiB/s | 30.2 | 31.2 | 2.3; 2.1 | 15: **missed** |

The flood drains at 11,000 to 13,000 jobs a second. Without faults, the nodes receive 4.1 to 4.5 bytes for each byte of
result, against a goal of 4 and NATS's 3.7 to 4.1. Results of 1 to 16 MiB give way to small ones, and have an added p99
of 30 to 39 s. [The roofline](flood-roofline.md) is 6 to 8 s. The nodes' tunnels and the workers' cores
[account for the distance](what-binds-the-flood.md).

## One machine

In the flood, 300,000 trivial jobs arrive at once for 200 workers on 3 nodes, and each is sent three times. Under steady
load, 250 arrive each second. The code is commit 9dcf9df for the flood, whose host was noisy, and c38f3e9 for the
steady load, on Linux 6.18 without AVX-512.

```console
$ bench/compare --jobs 300000
$ bench/compare --jobs 3000 --rate 250
```

| | sealrun | NATS | Goal |
|---|---|---|---|
| Flood: wait for the result, p99 | 24.9 s (21.4 to 39.1) | 32.2 s (29.7 to 35.5) | Half of NATS's: **missed**, at 0.77 |
| Wait for the result, p50 | 12.3 s (10.9 to 21.8) | 15.7 s (12.9 to 16.9) | |
| Wait for the receipt, p99 | 9.0 s (7.0 to 12.2) | 19.8 s (18.0 to 20.6) | |
| CPU for each job | 2.14 ms (1.91 to 3.26) | 2.17 ms (2.12 to 2.39) | 0.7 of NATS's: **missed**, at 0.99 |
| Steady: wait for the result, p99 | 9.1 and 10.7 ms, in two runs | 11.3 ms (11.1 to 11.3) | No more than NATS's: met |
| Wait for the receipt, p99 | 6.1 and 7.2 ms | 3.4 ms (3.3 to 3.4) | |

The flood is bound by CPU, three quarters of which goes to workers and their tasks, so the ratios
[depend on the machine](one-machine-flood.md).

The work is not quite the same. NATS's receipt is the server's word, and sealrun's is the worker's signature. NATS
carries all users on 8 connections that are open beforehand, whereas sealrun's clock includes starting the nodes and
9,000 logins. NATS keeps three copies of each result, and sealrun keeps five, counting the client's.

## Large results

`sealrun-lab object` times a 2 GB result from the task's exit to the verified file. NATS puts an object from memory, and
gets it back into memory. The code is commit 6cd7d98, and the disk's speed varied twofold between runs.

| | MB/s |
|---|---|
| sealrun, from exit to verified file | 301 (265 to 368) |
| NATS, one object; eight at once | 83 (79 to 85); 271 (264 to 317) |
| sealrun's download alone | 1,052 (1,009 to 1,509) |
| That at a 40 ms round trip; also with 1% loss | 581 (566 to 605); 511 (510 to 593) |
| NATS's download alone, one object; eight at once | 822 to 887; 2,917 to 3,386 |

In one run of `sealrun-lab transfer`, with every party killed along the way, the client received 1.016 bytes for each
byte of the result, and no process took more than 98 MiB. Beside ten downloads, small jobs took 10.9 ms at the median
in place of 5.8, in one run at 9dcf9df.

On separate machines, at eac4c9f and with 1% loss, each node lost its power during the download, and the worker and the
client were killed. The client received 1.021 bytes for each byte at a round trip of 0.5 s. At 2 s it received 1.051 to
1.053, with or without those faults, which is just over the limit of 1.05.

## Failover and scale

These are single runs at commit 6cd7d98, unless they say otherwise.

| Measure | `sealrun-lab …` | Result | Goal |
|---|---|---|---|
| The receipt's p99 after one of three nodes dies; freezes | `failover`, `failover --freeze` | 6.3 ms; 449 ms | Under 1 s: met |
| An idle worker's RSS when new; after 100 jobs | `footprint --nodes 1 --jobs 100,20000` | 14.1 MiB; 15.2 MiB, or 41 with its shims | Under 15 MiB: **missed** after jobs |
| A restart with a million records | `footprint --nodes 1 --jobs 333334 --slots 16` | 2.48 to 2.55 s to a new job's result, at 073d359 | 2 s: **missed** |
| The longest stall of a journal after an outage, in six runs at 9dcf9df | `flood --crash-hot --history 30000` | 0.46 to 0.80 s five times, and 1.15 s once | Under 1 s: **[missed once](after-an-outage.md#tracing-the-stall)** |

Failover is slower on a long line. With a proxy that adds 40 ms, the receipt's p99 after a freeze was 0.64 s, and with
100 ms it was 0.98 s ([a smaller run](failover-with-delay.md), recorded at commit 2d83265). The proxy does
not delay handshakes, so a real line of 100 ms probably misses the goal.

Two more floods ran once each on separate machines, with TLS, 40 ms and results of 4 KiB. Nodes had 4 cores, and 24
machines of 8 cores ran the workers, each in a process of its own, and the users.

| `flood/shard …` | Result | Goal |
|---|---|---|
| `--direct --workers 35000 --users 90000 --jobs 3000000`, on 12 nodes, with one killed after 30 s (073d359) | Every job ran once, in 185 s. The rate fell to about a fifth for 16 s after the loss. | It holds: met |
| `--workers 7000 --users 18000 --jobs 1000000 --zipf 0.3`, on 3 and on 12 nodes (close to d14f48b) | The last result came after 94.4 and 28.8 s, which is 3.3 times as fast. | 2.7 times: met |

The second is smaller because three nodes, with a limit of 20,000 open files each, could not admit the first one's parties.

`sealrun-lab replay` steps two workers through 90 days of 4,000 jobs, with replays. The plot is of commit 2ce5572, on an
overloaded machine, where the run [failed two checks](test-runs.md#replay). One run at 9dcf9df, on an idle
machine, passed them all. What still grows is the keyed results that nobody collects.

![Jobs retained, disk and memory over 90 days](replay.svg)

## The relay

The commit in the next two tables is the one that recorded the figure. `load` stands for
`cargo run --release -p sealrun-relay --example load --`, and runs without TLS.

| Measure | Command | Result | Commit |
|---|---|---|---|
| Logins | `load connections` | 12,000 in 0.53 to 0.56 s. An idle connection takes 3 to 4 KiB, beside the kernel's share. | 0d00856 |
| Messages of 1,500 bytes through one node | `load messages` | 736,000 to 850,000 a second | 0d00856 |
| Capacity of 12 nodes against 3, with one core each | `bench/capacity NODES --pairs 576 --window 16` | 2.9 to 4.0 times, which is too noisy to establish the goal of 3.2 | 119dedc |
| One mirror, with 200 workers | `cargo run --release -p sealrun-mirror --example appends -- DIR 200 4 200 2` | 1,165 to 1,251 MB/s, with replies in 28 ms at p99 | 63f8cca |
| A job with a 4 KiB result, at 250 a second | `sealrun-lab bench --nodes 3 --jobs 3750 --rate 250 --users 900 --retries 0` | 6 KB on each mirror, 34 KB received and 3.8 ms of the nodes' CPU, in one run | 2415bd9 |

## Clients

These ran trivial jobs against `sealrun cluster up`.

| Measure | Result | Commit |
|---|---|---|
| One whole `sealrun run`, 400 times | 20.2 ms at the median, and 24.2 at p99 | 9ae2e61 |
| The same through a 100 ms line with TLS; with a result of 200 KB; with an input of 1 MB | 8.0; 8.7; 10.7 round trips, in a debug build | 996a66d |
| `batch` with 10,000 and 100,000 rows, on 8 slots of a busy machine | 2.6 s and 102 MiB; 28 s and 782 MiB | e2e896e |
| `batch` refuses a file of 3 GiB that is no sheet | 0.05 s and 20 MiB | e2e896e |
| `status`, with 50,000 jobs in the home | 17 to 19 ms | 193ba44 |
| 10,000 jobs from Python's `submit_many` (`python/examples/rate.py`), five times | 12,005 a second, which is 96% of the Rust client's rate | 63f8cca |
