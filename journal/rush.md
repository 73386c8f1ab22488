# One brake for the rush, and blobs that wait at home

Once [jobs were cheaper](fewer-packets.md), the pacer's least window of 4,000 requests set the flood's pace. No answer came within its 300 ms, so it never
grew. The runs are as that entry describes: one each, cut short, and comparable only within a table.

## A larger window alone

| Window | Bytes in for each of result | Added p99, s | A newcomer's receipt, p99 |
|---|---|---|---|
| 4,000 | 4.25 | 23.9 | 2.6 |
| 8,000 | 4.40 | 19.6 | 2.7 |
| 16,000 | 5.08 | over 23.5 | 9.2 |
| 8,000, with blobs almost stopped between nodes | 4.99 | 22.1 | 2.7 |
| 8,000, with CUBIC in place of BBR | 6.79 | over 25.4 | 9.7 |

Past about 170 MB/s into a node, queues grow by seconds, and whatever waits in them is sent again. No fixed window suits both a quick and a slow host.

Stopping blobs between nodes failed for a plain reason. They had already crossed the first node's network, filled 300 to 600 MB of its memory, and were
dropped there. So nodes now tell workers of a `Rush`, and a worker keeps a new blob until it is over, or for 30 s. The relay's own giving way while it paces is deleted.

## The brake

A node lets nobody go while a peer link or its mirror has a queue. At first any answer within the second that a place lasts then widened the window, with no
thresholds of 300 ms and 3 s. The first [came back](#the-stall-after-an-outage).

| Blobs wait at home | Brake at | Least window | Grows on answers within | Added p99, s |
|---|---|---|---|---|
| No | 4 MB | 7,000; 10,000 | 300 ms | 24.4; 23.8 |
| No | 2 MB | 16,000 | 300 ms | 19.2 |
| Yes | 2 MB | 16,000 | 300 ms | 21.2 |
| Yes | 2 MB | 4,000 | 900 ms | 17.1 |
| Yes | 0.8 MB | 8,000 | 900 ms | 15.1 |
| Yes | 0.5 MB | 4,000 | 1 s | 16.4 |

The first two rows were meant to hold blobs too. The hint came on a worker's serving link, and the `Up` of its other link cleared it.

**This is partly reordering.** In the second row, results of 96 KiB to 1 MiB had a median wait of 14.6 s, and in the fifth 17.0, while those of 4 KiB went
from 10.8 to 7.6. Their p99 fell from 21.9 to 19.7 s. The manual therefore gives the waits by size.

## Each node's brake, or one for all

A node whose peer link was full kept its clients waiting while the others' lines ran out, and then drained alone for 5 s. Both answers were built.

| On a slower cluster | Added p99, s |
|---|---|
| Each node's own brake, and 32 clients a tick sent to a node with no line | 15.9, 16.9 |
| Every node stops for a queue at any node, and its window then shrinks (8dc0bdd) | 17.3 |
| That, at 3 MB and with a least window of 6,000 | 15.7 |
| Each node's own brake and that shrinking, with 150 clients a tick | 15.3 |

The differences are within the noise. One brake for all would also hold every node to a slow one's pace, which is how [pacing once hid a straggler](slow-nodes.md),
so 60fa689 removed it, and sends 128 clients a tick. `redirect_tail` stays: the one run without it, which also lingered for only 50 ms, took 19.2 s against 17.4.

## The stall after an outage

`flood --crash-hot` allows a journal to stall for 1 s, on one machine. 0.2.0 failed it once in six runs. 1c41283 failed it three times in three. The guess
was that the brake sees only the nodes' queues, while on one machine the queues are at the workers. "Short" is `--history 1000 --outage-s 3`.

| Code | Form | Longest stall, s |
|---|---|---|
| 1c41283 | Full | 2.39, 1.96, 1.41 |
| With the fixed 300 ms threshold | Short | 0.87 |
| Without the witness, and with blind resends | Short | 1.14 |
| The fixed threshold, and no lingering | Short | 1.43 |
| All of those, and nice 19 | Short | 2.44 |
| 796b166 with the fixed threshold, and an earlier witness | Short | Timed out at 130 s; 0.86 |
| 627a70a with a threshold of 300 ms over the quickest answer | Full | 7.59 |
| ae91080, which is that code, with link-time optimization, on another host | Full | 0.89 |

The host withheld 591 vCPU-seconds in the run that timed out and 328 in that of 7.59 s, where 20 is usual. But it withheld 256 in the pass at 0.86 s, so noise is no
sure excuse. **The cause is not established, and one pass does not show a fix.** Newcomers missed 2 s in every run, at best with 2.2 s. In every stall with the witness on, one mirror was ahead and two lagged.

ae91080 keeps the relative threshold, since both passes had a threshold, and a fixed one never lets the window grow on a long line. On separate machines, in quick
builds, it gave 15.5 s, and a threshold of twice the quickest answer 17.0. In full runs of release builds it may cost some seconds, but two runs each cannot tell that from the hosts' noise:

| Commit | Added p50, s | Added p99, s | With a node killed, p99 |
|---|---|---|---|
| 12f30d7, with no link-time optimization | 9.6 | 17.8 | 24.9 |
| 627a70a, without the threshold | 6.5, 6.5 | 12.6, 13.9 | |
| ae91080, with it | 5.9, 7.8 | 13.5, 17.8 | 22.6 |

In the run of 17.8 s at ae91080, a host took about 13% of one node's cores, against 6% in the run of 13.5 s. The first row differs from the second in both its build and its commit, so neither's share is known.

## One setting was not the default

A sandbox covers the folder of each worker beside its own. The lab has 200 on one machine, so from a550659 it set `hide` to their shared folder. With the default,
800 shims made 160,000 mounts: the runner's `flood` example, 30,000 jobs, took 1,264, 1,586 and 1,369 µs a job against 1,099, 1,198 and 1,103, at a load average of 50 to 80.

Now a folder that holds 16 workers or more, and nothing else, gets one cover, and the lab keeps its logs elsewhere and sets nothing. That took 1,404, 1,382 and 1,379 µs
against `hide`'s 1,102, 1,421 and 1,425, with the same mounts. Workers that share their folder with other files still pay once for each neighbour, about 50 µs in each shim.
Covering such a folder and mounting the other files back would stop tasks from creating any there.
