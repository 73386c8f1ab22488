# What binds large results

## The question for separate machines

Twelve results of 1 GB moved through three nodes at 207 MB/s, where their lines allow about 550. On one machine all parties share a disk
and no line limits a node, so only separate machines can show whether the nodes' lines, their disks or the labs bind that.

## Three nodes

`bench/many-results` ran on three nodes and twelve labs of 4 cores each, with TLS and a build without link-time optimisation. Each row is one
run on one cluster. Parties choose their nodes at random, which differs between the rows. [The switches](what-binds-large-results.patch) are kept.

| Build | First and last result | MB/s | GB that each node sent | Bytes sent for each byte |
|---|---|---|---|---|
| Before | 35 s, and three were stopped at 62 s | Under 194 | 12.1, 15.3, 3.4 | Over 2.57 |
| Pulls go through the holder's node, and early segments are not synced | 19, 50 s | 239 | 5.1, 7.7, 12.7 | 2.12 |
| The quickest source is asked first too, **as built** | 28, 47 s | 256 | 7.1, 10.3, 8.3 | 2.14 |
| Mirrors also bypass the page cache, with no limit on queue depth | 14, 44 s | 274 | 10.4, 8.2, 7.1 | 2.14 |

**The nodes' cores and disks bind, at about 360 MB/s.** A busy node used 3.2 of its 4 cores, and its host took 0.3 more. It then sent about
250 MB/s and wrote 230. `dd` with a sync for each 4 MiB wrote 230 to 245 MB/s there. Each byte is sent twice and written twice, so the
estimate of 550 MB/s from plain TCP was too high, and the goal of 450 is out of these machines' reach.

The rest of the gap is imbalance. A worker's node passes on all of its bytes, and twelve random choices among three are seldom even. In the
second row one node was still saturated 10 s after another had finished. It also served half of the reads, because a client that keeps up never
fills a window, and gave its sources equal turns. Asking the quickest first is meant to move those reads, and one run does not prove that it does.
Moving the writes would need a worker to change its node during an upload, which was not built.

A profile of one node had 29% of its busy time in the kernel's making of new pages for the cache. Direct I/O avoids that, but its gain is within
the luck of placement, and each early pull would then read the disk. So it was left out. A run that evicted all but the newest 512 MB from the cache
showed nothing, since the host took most of one node's cores throughout.

## Twelve nodes

The next question was whether throughput grows with the nodes, to the 1.2 GB/s that 100 TB a day need. A worker's node is then seldom one of its holders.

In one run as built, 48 labs of 2 cores got their results after 25 to 54 s, which is **892 MB/s**. The nodes sent 2.9 bytes for each byte, and
between 4.9 and 18 GB each. While all twelve were busy they sent 3.7 to 3.8 GB/s, which stands for 1.3 GB/s of results. So a steady load might reach the
goal with no slack, but that was not run. A burst ends with its busiest node. A worker that dialled one of its holders would save nearly a third of the bytes.

## One machine

A timeline of the folders' sizes shows two phases after a task that writes at once. First the segments reach the mirrors and the client. Then the
client turns them into files, which cannot begin sooner, since the keys leave only with the outcome. On one disk, each byte was synced five times: by the
worker, two mirrors, and twice by the client. Nothing relies on the client's sealed copy, whose pieces are checked again, so that is no longer synced.

A worker also unpacked inputs on one thread, which read, checked, decrypted twice, hashed and wrote. It now uses up to four.

The simulator showed a third cost. A worker told its user what to send before the mirrors knew of that supplier. Pieces that won the race were refused, and
sent again after a second. An input of over 2 MiB now waits for the mirrors' answer, which costs one round trip of the worker's.

These are three runs in turn on an idle machine, without link-time optimisation. They do not separate the changes, and the build is from before
early segments that are sealed as they are sent.

| Seconds | 0.4.0 | f4c2b2ac |
|---|---|---|
| From the stop to the folder, 1 GB | | 3.4, 3.5, 3.7 |
| 2 GB | | 6.2, 5.9, 6.7 |
| 4 GB | 26.6, 11.3, 9.8 | 26.2, 11.1, 15.9 |
| Of that, until the outcome | 26.5, 9.9, 8.6 | 13.9, 6.9, 7.1 |
| An input of 300 MB | 2.00, 2.25, 1.94 | 1.90, 1.46, 1.81 |
| 2,000 inputs of 20 kB | 1.23, 1.19, 1.13 | 1.19, 1.07, 1.02 |
| An input of 20 MB | 0.22, 0.23, 0.21 | 0.25, 0.24, 0.25 |
| 300 rows of 200 kB | 1.11, 1.18, 1.10 | 1.57, 1.31, 1.64 |

**4 GB is still slower at the median, and the client's second phase binds it.** The outcome now comes sooner, but the files take 4 to 12 s after it, where 0.4.0
took under 1.5 s. Only the best run was linear in the size. Sending the keys once the tree is recorded would let the phases overlap, but would open bytes that no
outcome names yet, so it was not done. Large inputs have caught up. Those of 20 MB are a tenth slower, and the sheet of small ones two fifths, which was not traced.

## Memory

| Peak MiB, in one run each | Before | After | Change |
|---|---|---|---|
| `limits.rs`, 4 TiB in a million files: while the task runs | 489 | 423 | The watched files are a sorted list, and not a map that each look builds anew. |
| Its plan | 600 | 422 | Threads hash into one list, and not into lists that are joined and sorted. |
| The same process, once it has read the whole manifest too | 696 | 504 | |
| `verify` of a million real files | 535 | 398 | The proof's text is freed once it is parsed. |
| A client that sends them as an input | 645 | 490 | It holds one listing at a time (531), sorts in place (519), and sizes the listing first. |

The figures before are [those of the design](segments.md#measurements). A real worker also forgets its looks before it surveys the folder.
`limits.rs` moves no contents and has no mirrors, so it says nothing of a node at 4 TiB.
