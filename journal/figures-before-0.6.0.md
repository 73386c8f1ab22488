# Figures from before 0.6.0

This was the manual's page on performance until that release. Its figures are of several earlier commits, and its goals are those of their time.
The last two sections come from that page in [the parked work](parked-work.md).

sealrun runs with its defaults: sealing, signatures, syncs, three mirrors and the sandbox. [The peer](../bench/README.md) is
3-node NATS JetStream 2.15.1 with `sync_interval: always`, which signs and seals nothing.
Every run checks each result, and that each job ran once. Hosts are shared, so compare only neighbouring figures.
Others were last measured [for 0.2.0](figures-of-0.2.0.md).

## The flood on separate machines

An outage ends with 300,000 jobs queued. A job's *added wait* is how much later its result comes than under a perfect
broker that starts the jobs in the same order. Three nodes have 4 cores each, and 36 machines of 8 cores run 3,500
worker processes and 9,000 users, with TLS and a real 40 ms. All are AMD EPYC virtual machines, joined by tunnels that
share their cores.

On one cluster, bf9b6d9 ran in turn with NATS in [its best form found](flood-on-nats.md).
One machine's report of 0.2.0's run was lost.

| Seconds at p99 | sealrun | NATS | 0.2.0 | Goal |
|---|---|---|---|---|
| **Added wait** | **12.7, 14.3, 10.9** | **56.3, 58.4, 55.9** | 26.8 | 0.3 of NATS's: 0.19 to 0.24. 13: **missed** once |
| Its median | 8.6, 9.0, 7.7 | 35.4, 37.0, 33.5 | 12.1 | 6: **missed** |
| Results to 4 KiB | 12.2, 13.7, 10.5 | 56.3, 58.4, 55.9 | 26.5 | |
| 96 KiB to 1 MiB | 21.0, 21.4, 17.5 | 56.5, 58.6, 56.1 | 31.7 | |
| 1 to 16 MiB | 24.5, 23.7, 19.9 | 56.7, 59.2, 56.2 | 36.2 | |
| Against the order submitted | 20.5, 20.7, 20.6 | 58.0, 59.9, 56.5 | 27.7 | |
| Receipt | 10.7, 11.0, 8.7 | 8.7, 9.8, 10.3 | 26.9 | 9: **missed** twice |
| A newcomer's receipt | 2.5, 3.4, 2.6 | | 3.2 | 1: **missed** |
| A worker's longest commit | 2.1 each | | | 1: **missed** |
| Nodes' bytes in, per byte of result | 2.9 each | 3.7 | 4.3 | 3 |
| Nodes' packets in, per job | 5.2, 5.4, 5.2 | 3.6 | 7.5 | 4: **missed** |

NATS took [42 to 47 s on another cluster](around-the-trunks.md#whole-runs-of-the-release-build), so the ratio
varies. Results [take turns](receipts-first.md), so part of the gain is reordering. The roofline
is [6 to 8 s](flood-roofline.md), and the nodes' cores bind.

With a node killed after 5 s, one run added 19.2 s (goal 20), and a newcomer's receipt took 4.3 (goal 2).
[Other variants](receipts-first.md#variants) ran on earlier builds.

The manual has [the method](../docs/performance.md#the-method). Only 1.2% of results are over 96 KiB. Bytes and packets count all that crossed the nodes' interfaces.

## One machine

Release builds ran as root on loopback, on a KVM guest with 32 AMD EPYC vCPUs. These are three runs of 89626f29 on ext4.
The journal has [the method, and 0.3.0's figures](what-the-fixes-cost.md): its throughput was 3.5 times as high.
[Later fixes](what-format-6-cost.md) have slowed trivial jobs further, and that page has 0.5.0's figures for the flood and a large result.
In `bench`, trivial jobs arrive at once, three times each, for 200 workers.

| Measure | Command | Result | Goal |
|---|---|---|---|
| A journal's longest stall after an outage | `sealrun-lab flood --crash-hot --history 30000` | 0.45, 0.41, 0.42 s | Under 1 s: later code [**missed** it](bugs/journal-stalls-in-the-flood.md) |
| A newcomer's receipt at p99, with its worker's restart | The same | 1.7, 2.1, 4.4 s | |
| A flooding job's end at p99 | The same | 109, 85, 86 s | |
| A flood's throughput | `sealrun-lab bench --nodes 3 --jobs 100000` | 2,869, 3,260, 4,112 jobs/s | |
| Its results at p99 | The same | 34.2, 30.2, 23.9 s | |
| Its receipts at p99 | The same | 2.7, 2.7, 2.7 s | |
| A single job, median of 51 | `sealrun run w1 echo text=…`, against `sealrun cluster up` | 22.2, 19.6, 17.3 ms | |
| With a key | The same, with `--key` | 22.5, 20.9, 19.8 ms | |

Without link-time optimisation, c0e7612c drained those 100,000 jobs in 29.1, 26.8 and 23.5 s. In turn with it, 0.4.0 took 24.0, 30.5 and
28.7 s. Letting the 9,000 users in beforehand took 21 to 23 s, against 16 to 18.

The rest are of earlier commits. In three runs of `bench/compare --jobs 300000` at 5216667, the results' p99 was
24.6–28.4 s, against NATS's 26.1–30.9 and 0.2.0's 18.9–23.2. That **[misses](one-machine-flood.md)** the goal
of half NATS's. Receipts took 13.4–19.0, 18.8–21.9 and 5.0–8.2 s.

| Measure | `sealrun-lab …` | Commit | Result | Goal |
|---|---|---|---|---|
| A restart with a million records | `footprint --nodes 1 --jobs 333334 --slots 16` | Recorded in b73e23a7 | 1.94, 1.76, 1.79 s | 2 s |
| Disk after 45 days; 90 | `replay` | aa52b4f | 110; 135 MiB | Level, but for uncollected results: [met](test-runs.md#at-ae91080) |
| An idle worker's RSS when new; after 100 jobs | `footprint --nodes 1 --jobs 100` | 5216667 | 17.9; 19.6 MiB, without its shims | Under 15 MiB: **missed** |

## A host's chores

`bench/chores.py` times a chore on three nodes until the all-clear, with every worker off. These are three runs on that same machine,
while other work kept it at a load of 60 to 130.

| Absent workers | A reboot | A new disk | A power cut of all three |
|---|---|---|---|
| 3,500, with one job each | 29–37 s | 37–49 s | 32–45 s |
| 8, with 720 MB of small results | 5 s | 10–13 s | 17–18 s |
| 8, with 960 MB of large results | 5 s | 8–9 s | 18 s |

The lab has two more, each run three times at a load of 75 to 140. The build was only lightly optimised, and had assertions.

| Measure | `sealrun-lab …` | Result | Goal |
|---|---|---|---|
| Three disks are replaced in turn, under 30 absent workers | `chores` | 32, 35, 34 s | |
| The cluster grows from 3 nodes to 12; shrinks to three new ones | The same | 23, 15, 23 s; 82, 84, 89 s | |
| Results that cannot be fetched, with any one zone dark; pauses when the workers return | The same | None; none | None |
| A new disk fills at | `repair --mb 1000` | 310, 280, 212 MB/s | Half of the disk's 1,333, 819 and 882 MB/s: **missed** |
| A live job's result at p99, before; until the all-clear | The same | 0.13, 0.49, 0.30 s; 0.37, 0.48, 0.49 s | Under 1 s more |

## Pools

`sealrun-lab sweep` gives 10,000 sleeping jobs to 50 members of 1 to 16 slots, all on one machine and 40 ms from three nodes. Durations follow a
Pareto law of shape 1.2, from 250 ms to 10 s. A third of the members shut down on the way, or lose power for 10 s. The perfect dispatcher
starts the jobs in order, at no cost, on the same machines. [The journal](what-binds-a-pool.md) says what binds each figure.

These ran on an idle machine of 32 cores, without link-time optimisation. The first two rows are three runs of 2f787cd1, on AMD EPYC, in which no job started twice.
The others are one run of 602fad48, where a client's window could not grow beyond 1,024 requests.

| Measure | `sealrun-lab …` | Result | Goal |
|---|---|---|---|
| A sweep in which a third shut down, over a perfect dispatcher's 44 s | `sweep` | 1.084, 1.103, 1.093 | 1.15 |
| 50,000 trivial jobs on 8 members, at 40 ms | `pool-rate --machines 8` | 4,233, 3,414, 5,506 a second | 5,000: **missed** twice |
| On 50 members, with no delay | `pool-rate --rtt-ms 0` | 4,591 a second | |
| One job on an idle pool; on a named worker | `pool-idle --pairs 7` | 443; 269 ms, so 4.4 round trips more | 3: **missed** |

**The sweeps below, with the peers' and the power cuts', ran while other work kept 32 cores at a load of 110 to 280**, so they do not compare with the one above.
Each figure is one run, without link-time optimisation.
The [peers](../bench/README.md#a-pools-peers) had the same jobs, machines and delay, but ran at other times, and at a load of over 180.

| Times a perfect dispatcher's 38 to 44 s, on a crowded machine | sealrun | Slurm 22.05.8 | HyperQueue 0.27.0 |
|---|---|---|---|
| A third shut down | 1.29 | 3.66 | |
| Jobs started twice | None | None | |
| `--harm power-cut` | 1.22 | 3.20 | |
| Jobs started twice; interrupted | None; 102, of which 8 never ran | 53; none | |
| `--harm none` | 1.26, on tmpfs | | 8.33, with 238 started twice |

HyperQueue's figure is no fair comparison: PyPI's package runs all its workers in one process, which that load starved.
By default, both peers run a lost machine's jobs again, so neither promises one start. Neither signs, seals or stores a job's result, and both need their machines to reach a server.
sealrun does not promise to finish every job: it reruns none that was interrupted, and those sent to a dead member wait for it.

## Large results

`bench/results.py` times results on three nodes that share one machine of 32 cores and its disk. rsync copies the same folder in one
hop, with no encryption. Each figure is the worse of at most two runs, and [the journal](reading.md#figures) has them all.
Only the rows of 1 to 4 GB come from an idle machine. Their waits and memory are of [three runs of f4c2b2ac](what-binds-large-results.md#one-machine),
in turn with which 0.4.0 took 10 to 27 s for 4 GB.

| Result | Arguments | From the task's stop to the folder | `fetch` | rsync | Most memory of any party |
|---|---|---|---|---|---|
| 120 MB, written at 60% of its line's rate | `20x6e6 --line-mb-s 10 --rtt-ms 40` | 2.1 s | 12.4 s | 12.4 s | 85 MiB |
| 1 GB, written at once | `4x250e6` | 3.4–3.7 s | 1.2 s | 1.3 s | 128 MiB |
| 2 GB, written at once | `8x250e6` | 5.9–6.7 s | | | 128 MiB |
| 4 GB, written at once | `16x250e6` | 11–26 s | 4.9 s | 4.1 s | 143 MiB |
| 200,000 files of 1 kB | `200000x1000` | 34 s | 17 s | 16 s | 124 MiB |
| A million files of 100 bytes, on tmpfs | `1e6x100` | 78 s | 40 s | | 300 MiB, in a later run |

`bench/many-results` has each lab finish 1 GB at the same moment, on separate virtual machines with TLS. Nodes have 4 cores, which their
network's tunnels share. Each row is one run of a build without link-time optimisation. [The nodes' cores and disks bind](what-binds-large-results.md),
and the busiest node ends last.

| Nodes | Labs | Verified after | In all | Goal |
|---|---|---|---|---|
| 3 | 12 | 28 to 47 s | 256 MB/s | 450 MB/s: **missed** |
| 12 | 48 | 25 to 54 s | 892 MB/s | 1,200 MB/s: **missed** |
