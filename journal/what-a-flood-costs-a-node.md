# What a flood costs a node

**Problem.** The flood on separate machines [added 17.5 and 21.8 s](the-flood-without-turns.md) at p99, against a goal of 9. The nodes
seemed to be the limit, and nothing had been profiled.

## The questions for separate machines

1. Where do a node's cores, packets and bytes go while it is saturated, and which timers add work then? A flood of a 36th of the size on one
   machine counts what an unloaded relay carries. It cannot show the queues, since that machine has no way to delay packets, no tunnels, and
   tasks that take the nodes' cores. [The smallest cluster that can](the-flood-without-turns.md) is 3 nodes of 4 cores and 36 generators of 8.
2. What does each remedy gain by itself? Each changes the queues, so it needs the same cluster.
3. With the links between nodes relieved, does a wider window, or another order of the line, now gain?
4. What are the figures of the release build, in whole runs, with a node killed, and in turn with NATS?

Each question had a cluster of its own, with TLS and a real 40 ms. For the first three, each figure is one run of a build without LTO, stopped
21 to 25 s after the start, with [a patch that counts messages](what-a-flood-costs-a-node.patch). **Hosts took 1 to 46 core-seconds from a
node in one run, and that moved the wait more than any change did.** So the counts are the better evidence.

## The trace

The first run added 18.0 s. In 24 s the nodes took in 11.1 GB and 1.1 million packets, and sent 8.6 GB and as many packets.

| Into the nodes | From parties, GB | Over the *trunks* between nodes, GB | The least for two copies |
|---|---|---|---|
| Entries with small results | 4.34 | 2.00 | 4.0 |
| Blobs, to their holders | 1.65 | 1.64 | 3.0 |
| Blobs, pulled by clients | | 0.48 | 0 |
| Requests, three times each | 0.34 | 0.23 | 0.34 |
| Receipts, keys and mirrors' replies | 0.17 | 0.16 | 0.1 |

A byte on a trunk is both sent and received, so trunks were 47% of all that the nodes moved.

| A node's cores, by `perf` | Share |
|---|---|
| Halted, or taken by the host, which caps a guest at about 3 of its 4 cores | 26% |
| The tunnel's program and the kernel's workers | 28% |
| Connections, of which the kernel has two fifths | 24% |
| The mirror's thread, with its syncs | 13% |
| Blobs' files | 9% |

No function of ours has over 1.4%. **Three suspects are cleared.** The router's lock does not show. The mirror's thread uses under half a core, and 76 of
its 33,000 passes took over 50 ms. And commits were slow where they crossed a trunk: they took 0.33 s while a node had under 0.5 MB queued for its
trunks, and 0.7 s with 18 to 26 MB, all of it other workers' results. That fed itself. A holder that was 200 ms late had the witness stand in, over a
trunk, and such copies came to 0.69 GB.

## Each remedy

The second cluster's counts are of two of its three nodes. Each row has the changes above it.

| Change | Its own count, without and with | Added p99, s | Taken by the hosts, core-seconds |
|---|---|---|---|
| None | | Over 23.3 | 8, 46 |
| Workers are more patient with a holder in a rush | Stand-ins: 686 MB on the first cluster, and 309 | 16.0 | 3, 9 |
| A client follows its busiest worker to its node | Into control trunks: 1,438 and 1,211 MB | 15.7 | 4, 11 |
| Attachments wait for their keys | Writes to clients: 119,000 and 103,000 | | |
| Trunks linger for a fifth of a party's time | Writes to control trunks: 50,000 and 15,000 | 19.7 | 4, 16 |

- **Following needs no word between the parties.** Both rank the URLs by a hash with the worker's address, and in an outage try them in that
  order, in rounds. A redirect by the node would have cost each client a second handshake. A user has three workers, so some
  results still cross. The price is that a client finds the relay back a little later on average, though still within 2 s.
- **A rush now outlasts the line** while a node is busy. With a window of 40,000 the line was empty after 9 s, workers went back to the trunks,
  and 190 MB queued there. The runs here used a fixed 2 or 3 s.
- **An early login gets one packet** for the upgrade, the challenge and the welcome, where it got three. That was not run alone.

| On the third cluster, in the order run | Added p99; median, s | GB in; out | Packets in, thousands | Taken by the hosts |
|---|---|---|---|---|
| None of these changes | 17.4; 8.2 | 10.3; 8.4 | 1,055 | 20, 3, 2 |
| All of them | Over 19.1; 7.8 | Unfinished | | 24, 31, 1 |
| And a holder may lag for 1 s, as in the next four rows | 14.8; 6.8 | 9.4; 7.2 | 887 | 19, 4, 5 |
| A window of 18,000 in place of 12,000 | 17.0; 7.3 | 10.4; 7.8 | 967 | 14, 3, 3 |
| Backlogs of 100 or more go last, by size | 14.7; 9.1 | 9.8; 7.5 | 933 | 8, 4, 1 |
| That window, lingering for 100 ms, 10 ms between the mirror's passes, and direct writes of small blobs | 13.3; 7.0 | 10.5; 8.1 | 930 | 8, 4, 5 |
| The same without direct writes, with that order and two threads | 13.7; 8.5 | 10.1; 7.8 | 916 | 11, 2, 10 |
| None | 16.1; 7.3 | 10.6; 8.6 | 1,049 | 15, 4, 2 |

## What was not kept

| Idea | Why not |
|---|---|
| A window of 40,000 | 21.8 s against 18.0, with 17% more bytes. |
| One of 18,000 | It had the best two runs. But it costs up to a tenth more bytes, and newcomers waited 4.1 to 10.5 s at p99, against 3.2 to 4.6. |
| The smallest backlogs first | The p99 stayed, and the median grew by 2 s. |
| Workers take turns to start their jobs, behind the clients | The median receipt came after 4.9 s, but the added p99 was 20.1 and 21.5 s, against 17.6 and 18.0. The nodes were short of work at first, and swamped later. |
| Two threads for connections, with an allocator that keeps its memory; one thread | 18.0 and 19.9 s, against 19.7 with four. That is within the noise. |
| A pause between the mirror's passes | It saves 1 of a node's 55 core-seconds, and adds to every commit. |
| Direct writes of small blobs | The files' threads took 6.9 core-seconds, against 6.5 to 7.7. |
| Slowing large blobs' uploads until the line is empty | Not built. Blobs over 1 MiB are a fifth of the bytes and too few to count at p99. But it would [hold results back](bugs/an-unkeyed-result-is-held-back-in-a-rush.md) by another means. |

## Whole runs of the release build

This is 0d373071 merged with e1b69ce3, which has the workers' changes. There a holder may lag for 0.6 s at most, and results are not gathered
for 250 ms, as they were in the runs above. The columns are in the order run, and the checker passed all eight. The last is the code from before
these changes, without LTO. These nodes lacked AVX-512, which the first cluster's had.

| Seconds | sealrun | NATS | A node killed after 5 s | sealrun | NATS | sealrun | NATS | Before |
|---|---|---|---|---|---|---|---|---|
| **Added wait, p99** | 18.4 | 41.8 | 18.9 | 20.9 | 45.4 | 15.4 | 36.9 | 20.1 |
| Its median | 9.5 | 32.0 | 9.8 | 11.1 | 27.0 | 7.5 | 25.1 | 8.6 |
| Its maximum | 19.7 | 42.7 | 27.8 | 26.0 | 46.9 | 21.1 | 38.4 | 26.3 |
| Its p99 for results up to 4 KiB | 18.3 | 41.8 | 18.8 | 20.8 | 45.4 | 15.4 | 36.9 | 20.0 |
| Up to 96 KiB | 18.4 | 41.9 | 18.8 | 21.0 | 45.4 | 15.4 | 37.0 | 20.0 |
| Up to 1 MiB | 18.4 | 42.0 | 22.2 | 21.8 | 45.5 | 16.9 | 37.1 | 20.7 |
| Up to 16 MiB | 18.8 | 42.4 | 25.3 | 23.9 | 46.0 | 18.2 | 37.7 | 22.8 |
| Larger | 19.2 | 41.1 | 26.0 | 25.7 | 46.0 | 20.1 | 37.9 | 24.0 |
| Against the order submitted, p99 | 30.6 | 42.7 | 27.9 | 30.5 | 46.3 | 25.0 | 38.6 | 27.0 |
| Receipt, median; p99 | 8.5; 15.8 | 4.9; 8.5 | 9.8; 19.0 | 9.3; 20.5 | 4.7; 8.0 | 7.5; 15.3 | 4.5; 6.1 | 8.9; 19.1 |
| A newcomer's receipt, median; p99 | 1.2; 3.8 |  | 1.3; 8.3 | 1.4; 8.1 |  | 1.2; 3.0 |  | 1.1; 3.7 |
| A worker's longest commit, median; worst | 1.4; 5.8 |  | 1.2; 5.1 | 1.3; 9.7 |  | 1.2; 4.0 |  | 1.1; 5.8 |
| Bytes into the nodes, for each of result | 3.05 | 3.78 | 2.96 | 3.27 | 3.72 | 2.96 | 3.73 | 3.13 |
| GB out of the nodes in the first 24 s | 7.8 | | | 7.5 | | 7.6 | | 8.2 |
| Packets into them, thousands | 974 | | | 1,104 | | 971 | | 1,085 |

**These runs do not establish a shorter wait.** Their mean is 18.2 s against 20.1, but they spread by more than that, and the one run from before had the
weaker build. Two of the three took a tenth fewer packets. The newcomers' waits are no better, and two are worse than any in
[the last series](the-flood-without-turns.md). That was not traced. The four clusters cost about 200 core-hours.

## What binds each goal

**The old [roofline](flood-roofline.md) of 6 to 8 s was too low for this design.** It gave the tunnel a node to itself, at 390 MB/s, and had results
travel in the order due, which takes holding them back. A node that also decrypts, hashes and stores sustained 230 to 250 MB/s at best.

| Goal | What binds it |
|---|---|
| An added p99 of 9 s | The first 2 s are 16,000 handshakes, with every core busy. By the last receipt, about four fifths of 7.4 GB must have come in, which takes 8 s more, and that client's results then take 1 s. So the floor is about 11 s, by estimate. We take in a quarter more than that least, and the slowest node sets the end. |
| 14 s with a node killed | Two nodes take in the same two copies, which makes the 8 s 11, and do 5,400 handshakes more. |
| Receipts no later than NATS's | Jobs start as they are accepted, so later requests share the nodes with earlier results. NATS's receipt is its server's, and needs no worker. |
| A newcomer's receipt in 1 s | A tenth of the newcomers arrive during the handshakes. The others need a dial, a card and a commit, which alone takes 0.3 to 0.5 s on a saturated node. |

**A slow node still sets the end.** It keeps its third of the parties until it is a straggler. In the run of 14.8 s, the last four seconds admitted 10,000 jobs
a second, where the others had admitted 25,000. Moving whole workers, with their clients, off a node whose line outlasts the others' is what to try next.

## Not done

Ten times the customer on 12 nodes was not run again, and nor was the flood with a fleet's reagents. Why one generator once hung on 12 nodes is still not known.
A silent worker would have failed its shard after 120 s, and that one stood for 270. That leaves the end of the lab's meeting, or hundreds of slow answers in
a row. A shard now logs the end of the meeting, which will tell them apart.
