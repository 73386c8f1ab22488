# The flood on separate machines, without turns

## The question

0.4.0 added 21.4 s at p99 to the flood on separate machines, where 0.3.0 added 13.8. The first suspect was the turns that a machine's
jobs took to start. [They are gone](where-a-late-commit-waits.md), and the flood on one machine is faster. What is the main number now,
beside NATS and with a node killed, and what binds it?

One machine cannot say, since the tasks then take the relay's cores. Twelve generators were too few for the same reason. So the smallest
cluster that answers is 3 nodes of 4 cores and 36 generators of 8.

## The figures

This is 8a322e48 in a full release build, and nats-server 2.15.1, with TLS and a real 40 ms between nodes and generators. Each generator ran
`flood/shard $I 36 /data --realistic --zipf 0.7 --newcomers 400`, or `flood/nats-shard` without newcomers. The machines are virtual, on shared
hosts, and their tunnels use their cores. The columns are in the order run, and the checker passed all four. Three runs each were planned, but
time ran out: a second run of NATS was ended during its set-up. The cluster cost 57 core-hours.

| Seconds | sealrun | NATS | sealrun, a node killed after 5 s | sealrun |
|---|---|---|---|---|
| **Added wait, p99** | **17.5** | **125** | **21.2** | **21.8** |
| Its median | 8.4 | 34.0 | 13.0 | 13.0 |
| Its maximum | 24.1 | 130 | 25.7 | 31.3 |
| Its p99 for results up to 4 KiB | 17.4 | 125 | 21.1 | 21.7 |
| Up to 96 KiB | 17.5 | 125 | 21.2 | 21.8 |
| Up to 1 MiB | 19.8 | 128 | 21.6 | 24.4 |
| Up to 16 MiB | 22.2 | 128 | 24.2 | 27.4 |
| Larger | 21.5 | 42.0 | 25.5 | 29.0 |
| Against the order submitted, p99 | 24.5 | 128 | 32.3 | 32.2 |
| Receipt, median; p99 | 9.0; 17.4 | 5.3; 9.0 | 11.2; 20.7 | 12.7; 21.4 |
| A newcomer's receipt, median; p99 | 1.1; 2.4 | | 1.2; 6.0 | 1.4; 5.7 |
| A worker's longest commit, median; worst | 1.0; 4.1 | | 1.2; 9.8 | 1.1; 8.3 |
| Bytes into the nodes, for each of result | 3.3 | 3.8 | 2.9 | 3.4 |
| The generators' CPU for a job, ms | 6.9 | 2.9 | 8.1 | 7.7 |

The same method gave these on an earlier cluster, so they compare only roughly.

| Seconds | 0.4.0 | 0.4.0, a node killed | 0.3.0 | NATS |
|---|---|---|---|---|
| Added wait, p99 | 21.4, 21.5 | 25.3 | 13.8 | 58.7 |
| Its median | 12.9, 13.5 | 17.6 | 8.8 | 29.9 |
| Against the order submitted, p99 | 34.0, 36.3 | 40.1 | 22.5 | 60.8 |
| Receipt, p99 | 17.3, 14.9 | 24.8 | 11.8 | 9.4 |
| A newcomer's receipt, p99 | 2.4, 2.1 | 6.4 | 2.1 | |
| Bytes into the nodes, for each of result | 3.0 | 2.8 | 2.9 | 3.7 |

**We do not count the ratios of 0.14 and 0.17 as meeting a goal.** NATS delivered 96% of its results within 49 s, none from 105 to 133 s, and
about 4,300 after that. That tail sets its p99, and was not traced. Against its earlier 58.7 s the ratios are 0.30 and 0.37, and 0.36 with a node killed.

## What binds it

This is read from the machines' counters. Nothing was profiled, and no change was tried.

- **The wait is for admission.** In each of our runs, the receipts' p99 is within 0.5 s of the added wait's. From 5 to 15 s of the first run, receipts
  came at 17,000 to 19,000 a second, and results kept up at 17,000 to 18,000. 0.4.0's results came at 11,500, and 0.3.0's at 17,900.
  A p99 of 9 s needs about 33,000.
- **The nodes are the likely limit.** For the first 20 s of that run, each used a level 3.0 of its 4 cores, and its host took 0.2 to 0.4 more. Each took in
  up to 200 MB and 23,000 packets a second. Over the run, the three spent 215 core-seconds in the tunnels' threads, 53 in the kernel's workers, and 190 in
  sealrun, of which 45 in the mirror's thread. Their disks were busy for at most 42% of any 5 s.
- **The generators as a whole are not.** They used at most 90 of their 288 cores.
- **A slow node seems to cost as much as a dead one.** In the last run, a host took 1.1 to 1.3 cores from one node in the first 12 s, and up to 1.6 later. That node's packets
  fell from 21,000 to under 5,000 a second, and the other two carried the flood, as in the run with a node killed. Receipts fell to 9,000 a second meanwhile.
- **Some figures are worse than 0.4.0's.** With no node killed, receipts are later, and the nodes take in over a tenth more bytes. Neither was traced.
