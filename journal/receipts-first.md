# Receipts first, and results in the order that they are due

**Problem.** After [going around the trunks](around-the-trunks.md), the flood added 10 to 15 s at p99, against a goal of 13 in every run and a
[roofline](flood-roofline.md) of 6 to 8. Receipts took as long as results, and longer than NATS's.

All runs here are on one cluster: three nodes of 4 cores and 36 generators, with TLS and a real 40 ms. Each is one run of a build without LTO, stopped 21 to 36 s after the
start, so the busiest workers' tail is missing. Repeats of one setting ranged over 9.9 to 11.3 s, so **a difference of under 1.5 s is no evidence**. The four commits from
afea26d to 07f1be7 have the counters and the switches, so these runs can be repeated.

## What the count showed

The nodes' cores were at their ceiling from the first second to the last, and `perf` was flat. So we had been looking for cheaper jobs. But the nodes
already moved 23,000 results a second, and a perfect broker has only 178,000 due in its first 2 s. At that rate, **in the order due**, the wait would be 2.5 s for the
handshakes and 5.7 s more.

The order was wrong. Clients were let go one after another for 13 s. So the last client's jobs, on a small worker, came 13 s late, while the nodes
carried the busiest workers' thousandth jobs, which were not late at all.

## The steps

Each row has the changes above it, unless it says otherwise.

| Step | Added p99, s | p50 | Receipts, p99 | Results a second, at best |
|---|---|---|---|---|
| None, two runs | 15.0, 14.8 | 7.1, 7.1 | 13.1, 13.8 | 29,000 |
| Workers hold small results, and join the clients' line. A turn takes all that is held | 15.6, 16.4 | 8.9, 9.0 | 8.8, 7.9 | 30,000 |
| A turn takes 384 KiB, requests go first, and a worker's two links keep apart | 14.3, 14.0 | 8.2, 8.8 | 6.5, 6.9 | 42,000 |
| The last row with no holding, as a control | 14.5 | 6.3 | 13.2 | |
| Blobs take turns too, after the small results at their node | 15.7, 15.3 | 8.8, 8.6 | 7.5, 7.3 | 33,000 |
| After those at every node. Each cargo's window grows by itself, and one node's queue stops all | 13.7, 13.2 | 9.3, 9.6 | 6.3, 7.3 | |
| A queue only narrows the window; or it is ignored | 11.5; 12.0 | 8.4; 8.5 | 6.8; 6.9 | 42,000 |
| Results get 40%, 70% or 100% of their window while requests wait | 13.6, 9.5, 14.7 | 8.9, 6.2, 8.2 | 8.3, 7.4, 14.7 | |
| **50%, and a turn lasts 3 s in place of 1** | 9.9, 11.1, 11.3 | 7.1, 7.5, 7.6 | 7.9, 8.3, 8.8 | |

- **Holding alone gained nothing**, as [an earlier try](what-binds-the-flood.md#what-did-not-help) had found. A busy worker then sent seven seconds of results in one turn. With a
  quantum, the line is round robin. Every worker has the same slots, so that is close to the order due, and no node need know of jobs or trust a party's clock.
- In the third row small results had a p99 of 11.4 s, and the blobs set the rest. They all left when the rush ended, put 60 MB in the trunks' queues, and took commits to
  1.4 s. That was [the starving of the mirror](around-the-trunks.md#what-is-left) whose cause we had not known.
- **Lines that are each a node's own drift apart.** The node that was behind stopped its workers, while the others let their blobs go through it. So each node now says
  what waits there.
- **The brake did harm.** It stopped and started the line with 300 ms of delay, and each start was a burst. A window of 16 MB clocks itself, so the brake is deleted,
  and one law paces all three cargoes.
- **A turn that ends by itself is an open loop.** After a node's death, answers took over a second, so each turn expired and the next was let go: 186 MB waited for one mirror. Workers
  also left places behind when their other link came back, which idled the nodes for 3 s. Mending both took that flood from 23.1 to 15.7 s.

**This is reordering, and says so.** A small worker's first job no longer waits for a busy one's thousandth. Against the order submitted, the p99 went from 15.9 to 13.3 s
in these runs, so it is not only the measure that gained. Results of over 96 KiB wait about as long as before, and the median is 0.3 s worse.

## What each part gains by itself

Each row takes one thing from the last row above.

| Without | Added p99, s | Its own count, without and with | |
|---|---|---|---|
| The quantum | 13.4 | | Kept |
| Gathering for 500 ms before getting in line | 12.4 | Commits: 93,800 and 91,300 | Kept, on thin evidence |
| Keeping a worker's links apart after an outage | 11.4 | Workers that moved a link: 647 and 64 | Kept for that count |
| Holders on the worker's two nodes, unless all the clients are on the third | 11.1 | MB over the trunks: 2,225 and 2,037 | Kept for that count |
| Lingering for 50 ms in place of 100 | 11.7 | A newcomer's median: 0.8 and 0.7 s | Kept |
| Letting commits gather for 500 ms | 10.0 | Commits: 93,700 and 91,300 | Deleted in 483743e |
| Putting off a client's polls | 12.0 | Polls: 3,190 and 2,540 | Deleted in 483743e |

## Losers

| Idea | Added p99, s | What we learnt |
|---|---|---|
| Blobs of up to 256 KiB in the small results' line | 18.8, against 14.3 | A blob costs two handshakes, two sessions, a file and two commits, so even a small one is dear. |
| Commits of requests and starts 500 or 900 ms apart | 16.1 and 13.8, against 15.3 | A third fewer commits, and the same 75,000 requests a second. |
| Threads of their own for the trunks and the mirror | 11.0, against 11.3; with a node killed, 16.5 against 15.7 | Their tasks do wait 400 ms for a round of thousands of connections, but so do the parties'. |
| 700 ms before a mirror's timeout in a rush | 11.7 | It had helped, until [the witness stood in by another rule](stall-after-an-outage.md). |
| Logins take a part of the windows, so that handshakes go first | 11.3 and 12.4, against 10.1; with a node killed, 19.4 | At the larger part, the workers' longest commits fell from 1.3 to 0.8 s at p99, and from 1.5 to 1.2 s at worst. |
| In a rush, a holder may lag 400 ms before the witness stands in | 11.4 and 11.0, against 10.9 and 10.7 | The nodes took in 2.77 bytes for 2.90, but the longest commits grew by 0.3 s. This one line was not committed. |
| Delayed acknowledgements from the start of a connection | 10.8, against 11.0 | |

## Whole runs gained much less

The release build of bf9b6d9 then ran to the end on the same cluster, in turn with NATS. [The last section](#all-the-figures-of-bf9b6d9) has all its figures.
The build from before these changes ran once after it. That run lost one generator's report of 36.

| Seconds | Added p99 | p50 | Receipts, p99 | Against the order submitted | Newcomers, p99 |
|---|---|---|---|---|---|
| 544441a, here | 13.7 | 5.8 | 12.4 | 22.7 | 1.9 |
| 544441a, on [its own cluster](around-the-trunks.md#whole-runs-of-the-release-build) | 14.1, 14.9, 10.2 | 6.2, 8.3, 4.9 | 11.5, 14.5, 9.6 | 22.7, 21.7, 20.2 | 2.7, 1.9, 1.6 |
| bf9b6d9 | 12.7, 14.3, 10.9 | 8.6, 9.0, 7.7 | 10.7, 11.0, 8.7 | 20.5, 20.7, 20.6 | 2.5, 3.4, 2.6 |

**So the 4 s that the short runs gained is not confirmed.** The p99 is 1 s better by the mean, which is within the noise, and receipts are 2 s better. The median is 2.6 s worse, newcomers
wait longer, and [the flood on one machine](one-machine-flood.md#after-results-began-to-take-turns) got slower at about the same time. The ratio to NATS fell from 0.29 to 0.22 mostly because NATS took
57 s on these hosts, and 45 on the last.

We do not know why the short and the whole runs differ. Most short ones predate the held results' files, which add syncs on machines that run 97 workers each, and they lack the tail.
The mistake was to tune on short runs and leave the whole ones for last. **Whether turns deserve to stay is open**: it takes whole runs of 544441a and of this code in turn, three or more each.

### Variants

Each ran once, on a prototype or on 5be58d5, without LTO.

| Variant | Added p99, s | |
|---|---|---|
| A node down throughout | 16.8 | Whole |
| Nine nodes | 7.1 (goal 6) | Whole. The median was 3.3 s, receipts took 5.1, and the nodes took in 4.2 bytes a byte. |
| A node frozen | 18.2 | Cut short |
| `require_key` on a tenth | 17.7 | Cut short |

Other runs gave no figure:

- NATS on two servers, as a stand-in for a node down, ended 88,846 of 300,000 jobs. Its leaders stepped down, and the harness lost results.
- Ten times the customer on twelve nodes, with one killed, twice ran into the generators' limit of 20,000 open files.
- With 1% loss, and with a node held to 200 Mbit/s, the run never began, since a generator was lost. **Neither has run since the brake was deleted.**

## The price

- A held result has only its worker's disk for up to 30 s, so a job with a key, which cannot be repeated, is never held. At first it had only memory. The outside check
  then killed a worker and its shims 20 s after four tasks had exited, and all four were `interrupted`. The log could not take them, since it is one order, and the starts behind
  them could not commit. A shim's handover could have, but its presence tells other copies that the worker has gone. So they go in files of their own, one each 500 ms.
- A party that asks for a turn and says no more keeps its part of the window for 3 s, where it was 1. The window is three times as large, so it costs the line as much.

## What is left

| Of about 11 s | Seconds | What binds |
|---|---|---|
| 16,000 handshakes | 2 | Every core. They are also why the first newcomers wait 2 s, and their p99 misses 1 s. After the third second the slowest waited about 1.4 s. |
| 300,000 requests, each sent three times | 4 | 115 µs of the nodes' cores for each. Two thirds cross a trunk. |
| The results that are due by then | 5 | 250 µs for each, of which the tunnel has three fifths. |

The roofline counts the tunnel alone. sealrun's own threads take two fifths of each node, and the host caps a node at about 3 of its 4 cores.

The next thing to try is a client that dials its busiest worker's node, both choosing by a hash of the worker's address. By estimate that takes two thirds of the
trunks' bytes away, which is 0.8 s. It was not built.

## All the figures of bf9b6d9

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
