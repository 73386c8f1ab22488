# Around the trunks

**Problem.** After [the rush's brake](rush.md), the flood added 13.5 and 17.8 s, against a goal of 13 and a [roofline](flood-roofline.md) of 6 to 8. We had blamed
handshakes and the cost of each packet, and had not counted anything second by second.

All runs here are on three nodes of 4 cores and 36 generators, with TLS and a real 40 ms. Each is one run of a build without LTO, stopped 17 to 30 s after the start, so
the busiest workers' tail is missing. **Clusters differ by a third, so compare only within a table.** A throwaway patch counted dials, frames, entries and queues in every
process, and put the switches in. It was never committed, so these runs cannot be repeated exactly from the history.

## What the count showed

- The pacer's brake was on for half of all ticks, for queues of 3 to 18 MB on the *trunks*, the links between nodes. Each trunk carried about 30 MB/s, and all six
  had 2.6 GB to carry. That alone is 14 s.
- **The brake faced the wrong way.** A node stopped its line for its own outgoing queues. But a client's results flow towards the client's node. So the node that was
  behind kept letting clients go, ran out of line, and was sent the others' clients too: 4,118 moved in one run, and 10,805 in the next.
- For the first 2.5 s nothing committed. Each mirror's one thread was opening 3,500 new sessions, and the workers sent 28,000 probes meanwhile.
- A flood had 70,000 commits, each worth about 14 packets at the nodes, and 23,000 calls that only said that an outcome had come.
- Each mirror's thread stopped for 0.3 to 0.4 s after a checkpoint. It was punching a hole of some bytes behind every entry.
- A guest's four cores never show more than 3.2 busy, even in the handshakes. So the "quarter that is idle" in [fewer-packets.md](fewer-packets.md) is not there to be had.

## A wrong guess: the trunks' TCP

Trunks showed BBR windows of 24 to 56 segments, and round trips of 12 to 80 ms over a base of 2.

| Change, each on top of the first | Added p99, s |
|---|---|
| None | 17.9 |
| The brake turned round, sessions kept, no TLS tickets, SHA-256 | 16.7 |
| That, with CUBIC on the trunks | 17.9 |
| That, with Reno, a brake at 3 MB and a least window of 7,000 | 15.9 |

A wider TCP window only lengthened the round trip, so the path between two nodes was full. The way out was to use it less.

## Each holder gets its copy directly

A worker has two links, on different nodes. In a rush it now sends each of the two holders its copy by the link on that holder's node, so no trunk is crossed unless
the client is on the third. The nodes receive as much as before, and send less. The price is that a small result goes up the lab's line twice in two cases of three. That
departs from [sending it once](results-sent-once.md), which was chosen for thin lines, so it holds only while the relay says `Rush`.

**This gain belongs to a network whose nodes reach each other no faster than they reach their parties.** With a quick network between the nodes, it would save only their
CPU for one send.

| On a second cluster | Added p99, s | Receipts, p99 |
|---|---|---|
| The last row above, with BBR and a brake at 2 MB | 14.4 | 13.6 |
| With direct copies | 14.4 | 12.4 |
| And slower first probes, a later witness, later word of outcomes, more patience, and blobs by size | 12.2 | 11.6 |

## What each kept change gains by itself

Each row takes one thing away from 1fdad28, on a fourth cluster.

| Without | Added p99, s | Receipts, p99 | |
|---|---|---|---|
| Nothing, three runs | 11.8, 10.5, 10.4 | 9.1, 9.7, 9.7 | |
| Direct copies | 12.7 | 12.3 | Kept |
| Gathering a sweep's results for 500 ms, which saves a fifth of the commits | 11.1 | 10.5 | Kept |
| Putting off the word that an outcome came | 10.9 | 10.6 | Kept |
| Releasing blobs by size, over the rush's own length (545d5d3) | 10.8 | 9.9 | Deleted |
| `redirect_tail` | 10.5 | 10.2 | Deleted |

Only the first of those is clearly beyond the noise. A least window of 7,000 gave 10.2, and was not taken, since a larger window is what
[stalls one machine](rush.md#the-stall-after-an-outage). `redirect_tail` would still have helped if the nodes came back minutes apart, and all clients sat on the first. That was not measured.

These were not run alone, and their effects are from the counts:

| Change | Effect |
|---|---|
| The brake follows the queues towards a node | The nodes' bytes in were 90, 90 and 150 MB/s, and became 110, 110 and 130. |
| Sessions with mirrors outlive an outage | The first results come in the third second, and not the fourth. Nodes that did restart cost a round trip more. |
| A mirror's first reply is awaited for 0.7 s | With 1 s, timeouts in the first three seconds fell from 8,900 to 1,600. |
| No hole under 4 KiB | The stall after a checkpoint is gone. |
| No racing dials when a busy node is lost | 3,041 clients dialled 3,127 times, where 3,109 had dialled 10,357 times. |
| No TLS tickets, and AES-128 with SHA-256 | Not seen apart. SHA-384 had been a tenth of a node's time in the handshakes. |

**A loser.** Letting the witness lag for 15 s in a rush (a051f02) halved its datagrams. But when a holder's node died, the witness had to catch up first: 17.3 s against 13.7.

## Faults

| At bbd309c, or the last row at 1fdad28 | Added p99, s | Newcomers' receipts |
|---|---|---|
| None, on a cluster with one slow host | 15.9 | 4.7 |
| 1% of packets lost each way | 11.9 | 2.2 |
| One node held to 200 Mbit/s | 23.5 | 6.9 |
| One node killed after 5 s | 15.1 | 3.6 |

Two tries at freezing a node did not stop it, through a fault of the script. They are the first row here and the third run above.

## Whole runs of the release build

These are of 544441a, on a sixth cluster.

| Seconds at p99 | sealrun | NATS | 0.2.0 | Goal |
|---|---|---|---|---|
| **Added wait** | **14.1, 14.9, 10.2** | **46.1, 42.2, 46.9** | 21.3 | 0.3 of NATS's: 0.29 by the means. 13: **missed** twice |
| Its median | 6.2, 8.3, 4.9 | 35.4, 30.8, 35.4 | 10.2 | 6: **missed** twice |
| Results to 4 KiB | 12.9, 14.3, 9.7 | 46.1, 42.2, 46.9 | 21.0 | |
| 96 KiB to 1 MiB | 20.0, 18.8, 14.0 | 46.2, 42.4, 46.9 | 25.0 | |
| 1 to 16 MiB | 22.8, 21.0, 16.0 | 46.2, 42.4, 47.5 | 27.7 | |
| Against the order submitted | 22.7, 21.7, 20.2 | 46.7, 43.5, 50.6 | 22.8 | |
| Receipt | 11.5, 14.5, 9.6 | 8.5, 7.8, 8.1 | 21.5 | 9: **missed** |
| A newcomer's receipt | 2.7, 1.9, 1.6 | | 2.4 | 1: **missed** |
| Nodes' bytes in, per byte of result | 3.03, 2.84, 2.81 | 3.7 | 4.2 | 3 |
| Nodes' packets in, per job | 5.4, 5.4, 5.2 | 3.7 | 7.4 | 4: **missed** |

Each of these ran once, without NATS. All but the first were stopped with 3 to 7% of jobs open.

| Variant | Added wait | A newcomer's receipt |
|---|---|---|
| A node killed after 5 s | 18.1 (goal 20) | 4.0 (goal 2) |
| A node frozen | 16.7 | 3.3 |
| `require_key` on a tenth | 21.4 | 2.0 |
| Nine nodes | 5.7 | 1.8 |

In turn with NATS, the ratios were 0.31, 0.35 and 0.22. **The first two were slower than
the short runs above had led us to expect.** In the first the nodes' cores were at their ceiling throughout. In the second they had a fifth to spare for ten seconds, with idle disks and little stolen time,
and we do not know what held it back. That build also has [the node's priority and an earlier witness](stall-after-an-outage.md). The priority is not the cause: two short runs just after the third
gave 9.7 s with it and 10.2 s without.

## What is left

- The first 1.5 s are 16,500 handshakes, with every core busy.
- In the drain, a node's cores are at their ceiling. The tunnel has 60% of them, connections 26%, and the mirror with its files 14%.
- **When the rush ends, the blobs sometimes starve the mirror's thread.** In 4 runs of 17, its calls took twice as long, up to 40 MB of entries waited, and commits took over a
  second. That adds 2 to 4 s, and is the newcomers' worst wait. The cause is not known. Every call takes the blob catalog's lock, which writers hold while they ask the router and the
  file system, and the writers' threads compete with it for the cores. Releasing blobs by size did not help.
- After a node's death, commits take 1.5 s for three seconds: 5,400 handshakes, 40,000 probes, and what was in flight is sent again.
- A slow node keeps its parties for about 7 s before it is judged.
