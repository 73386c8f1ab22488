# Where the time goes

## The question for separate machines

On one machine the flood is bound by the 32 cores that tasks, workers, clients and nodes share, so it cannot show what binds a real relay. The code
since 0.4.0 has never run on separate machines, and a job has become dearer since. So: at full size, with TLS and a real 40 ms, which machines
are busy, with what, and who is last? Does every job still run once?

The smallest cluster that answers it has 3 nodes of 4 cores, and 36 machines of 8 for the workers and users. With twelve, those machines' own cores set the p99.

## The first table

These are three runs of 4d8f36ef, in a row on one cluster. That commit has most of the fixes since 0.5.0, but not the worker's new clock. It was built
with the `ci` profile, so without link-time optimisation. The machines are AMD EPYC guests, joined by tunnels that use their cores. No other release and no peer
ran beside it, so these figures compare with nothing else. In each run all 300,400 jobs had the right outcome, and none ran twice. The cluster cost 49 core-hours.

```sh
flood/shard $I 36 /data --realistic --zipf 0.7 --newcomers 400
flood/merge node*.json shard*.json
flood/phases node*.json shard*.json
```

| Seconds, unless marked | Run 1 | Run 2 | Run 3 | The limit |
|---|---|---|---|---|
| **The whole flood** | **125** | **128** | **157** | **110** |
| **A job's added wait, at p99** | **35.0** | **37.3** | **41.8** | **6 to 8** |
| Its median | 13.0 | 12.9 | 14.0 | |
| Its p99 on the 21, 18 and 15 machines whose hosts took under a tenth of their cores | 19.5 | 20.0 | 26.6 | |
| On the 4, 5 and 8 that lost 30% or more | 40.3 | 41.5 | 45.7 | |
| Its p99 against the order submitted | 37.1 | 39.5 | 48.2 | 17 |
| A receipt: median; p99 | 9.3; 19.1 | 8.6; 19.9 | 10.5; 27.7 | |
| A newcomer's receipt: median; p99 | 1.3; 3.4 | 1.2; 2.8 | 1.3; 4.7 | |
| A worker's longest commit: median; worst | 1.4; 4.4 | 1.0; 3.2 | 0.7; 3.6 | |
| *When half of the machines, 90% and the last one had* | | | | |
| Their first receipt | 2, 2, 2 | 2, 2, 2 | 2, 2, 3 | |
| Every receipt | 20, 20, 20 | 20, 21, 21 | 27, 28, 29 | |
| Half of their results | 15, 22, 32 | 14, 24, 34 | 16, 26, 43 | 1, 3, 17 |
| 90% of them | 24, 52, 93 | 25, 54, 97 | 26, 55, 124 | 9, 33, 80 |
| Every result | 38, 64, 125 | 41, 67, 128 | 43, 68, 157 | 28, 47, 110 |
| *Until 90% had every receipt: the mean of the nodes; of the others* | | | | |
| Cores computing, % | 71; 29 | 69; 29 | 63; 26 | |
| Taken by the host, % | 12; 12 | 12; 15 | 20; 18 | |
| Idle, % | 17; 59 | 18; 56 | 17; 57 | |
| Time in which a thread waited for a core, % | 58; 13 | 57; 15 | 57; 15 | |
| Or for a disk, % | 7; 9 | 7; 9 | 9; 10 | |
| Disk busy, % | 24; 37 | 26; 39 | 31; 38 | |
| A node received; sent, MB/s | 137; 104 | 133; 103 | 125; 99 | 390 each way |
| *Over the whole run* | | | | |
| CPU for a job in workers and tasks; clients; the nodes' processes, ms | 4.6; 1.7; 0.72 | 4.9; 1.8; 0.74 | 5.2; 1.8; 0.84 | |
| Bytes into the nodes for each byte of result | 3.1 | 3.2 | 3.4 | 2 |

**How the limits were counted.** The 110 s, and the limits of the phases, are those of a perfect broker that costs nothing and idles no slot. The lab
works them out from each run's own order of starts. The busiest worker simply has 110 s of work. The 6 to 8 s and the 390 MB/s come from
[the roofline](flood-roofline.md), whose ceilings were measured on earlier machines of the same size, and not again. [The parked work](parked-work.md) estimated that this
design cannot go below about 11 s.

**The nodes are busy, and the rest wait for them.** Half of the machines get their last receipt in the last two seconds of that phase, whatever their shares of the work, so
one common queue sets that time. Meanwhile the nodes have a sixth of their cores idle and threads that wait for a core most of the time, while the other machines are
over half idle and seldom wait for a core or a disk. That they wait for the relay is inferred from this, and was not traced job by job. A node moves only a third of
what its line could. Over a run, its process used 71 to 86 core-seconds: 42 to 53 for connections, 18 to 22 for the mirror, and 1 to 9 for files. Its tunnel and the
kernel's threads used 53 to 66 more.

**Why the last ones were last.** There are two tails.

- The last results come from the machine with the busiest worker, and a perfect broker has that tail too: 63 s from 90% to the end, against 61, 61 and 89. No job may move to another worker.
- The p99 of the added wait is set by slower machines. A host took 58 to 61% of one machine's cores in every run, and that machine's p99 was 41 to 44 s. In run 3 the
  same befell the machine with the busiest worker. On undisturbed machines, the p99 is about the time of the last receipt. So a job's 6 to 7 ms of CPU matters once a
  workstation is short of cores.

**What follows.** The median, and the p99 of healthy machines, need less work on the nodes for each job: fewer bytes, and cheaper connections. The p99 of all needs
a cheaper job on the worker and the client as well. The added wait is about five times its limit, and two and a half to four times on undisturbed machines.
