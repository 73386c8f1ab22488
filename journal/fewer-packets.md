# Fewer packets and bytes in the flood

0.2.0 added 24.9 s at p99 where NATS, [once it gathered its results](flood-on-nats.md#several-results-in-a-message), added 45.0. All runs here are on
three nodes of 4 cores and 36 generators, with TLS and a real 40 ms. Each is one run, stopped 22 to 40 s after the start, so the busiest workers'
tail is missing: a whole run was 1 to 2 s worse. Builds had no LTO. Clusters differ by a fifth, so compare only within a table.

## Where it went

A throwaway build counted what the nodes read and wrote in 0.2.0's first 30 s.

| Connection | Reads | Writes | What stood out |
|---|---|---|---|
| Clients | 174,000 | 330,000 | 96,000 repeats of `Backlog`, each with a pong. Requests took 620 bytes a copy, of which about 100 differed. |
| Workers, to mirrors | 141,000 | 291,000 | Each of a commit's three replies had a packet. The list of mirrors was sent 29,000 times. |
| Workers, to clients | 150,000 | 108,000 | A card, a receipt and news of the start went apart. |
| Between nodes | 67,000 | 88,000 | Full packets already. Entries were 4.2 of their 6.5 GB. |

## What each change gained

| Change | By itself | Added p99, s |
|---|---|---|
| `InLine` confirms a backlog's place | 96,000 frames fell to 26,000 | 24.9 to 24.2, across two clusters |
| A busy node lets a party's messages linger, for up to 100 ms | Packets into the nodes fell from 5.0 to 4.35 a job, and writes on workers' mirror links from 291,000 to 129,000 | 24.2 to 23.9 |
| References for repeated IDs | Requests fell from 562 to 318 MB, and workers' long replies from 141 to 112 | not run alone |
| Small results go to two of the three mirrors | Entries between nodes fell from 4.0 to 2.4 GB | not run alone |
| Redials take the shortcut, and logins count as load | Packets in each of the first two seconds fell from about 32,000 to 27,000, on different clusters | not run alone |
| The list is pushed, and a mirror that is down is left alone | 28,000 lists fell to 8,000 | not run alone |

**A wrong guess.** We expected fewer packets to be fewer seconds. They were not, because the pacer's window then bound, with a quarter of each node idle.
Doubling it gave 19.6 s at once. [The rush](rush.md) has the rest of the gain.

**Why references, and no compressor.** LZ4 would have needed no format of ours. But a message's size would then show how much a colleague's chosen
parameter shares with somebody else's secret one. So only whole byte strings of 16, 32 or 64 bytes are matched, and never text.

## What gained nothing

On a slower cluster, where 0.2.0 took 28.8 s and the defaults 15.9 and 16.9:

| Idea | Packets a job | Added p99, s |
|---|---|---|
| Defaults | 3.46 | 15.9 |
| A busy node asks for 2 s of patience, in place of 0.5, so that fewer pings are sent | 3.57 | 15.8 |
| That, and lingering for up to 200 ms | 3.07 | 17.6 |
| That patience, commits up to 600 ms apart, and a first window of 6,000 | 3.28 | 15.9 |
| That patience, and the witness's entries 4 s late | 3.20 | 16.4 |

## The storm after a node dies

With a node killed after 5 s, 0.2.0's workers asked for the list of mirrors 88,000 times (373 MB) and called the dead mirror 170,000 times, each
answered by `Absent`. A client took any failover of 500 ms for an outage, and then spun while it waited in line, which took the clients from 237 to 651
core-seconds. Those three causes are gone. **The stall is not:** results still all but stop for 4 s, while the two other nodes spend all their cores on 5,400
handshakes at 34,000 packets a second. A standby connection for each party, or resumed sessions that nodes share, is what to try next.

## The distance to the roofline

The roofline is [6 to 8 s](flood-roofline.md). In the drain a node's four cores are 75% busy, and its host takes another 5%. The tunnel has three
fifths of that, connections 30% and the mirror 10%. No function of ours has over 2.3% of the samples. Of the wait, the first 3 to 4 s are handshakes and sessions, before any
result. The rest moves about 6 GB and a million packets into the nodes, at 120 to 200 MB/s each, where plain TCP moves 390. Half of those packets are TCP's acknowledgements.

## One caller made everybody linger

In F2's storms one connection replays 20,000 messages a second. The median job took 229 to 275 ms in each of eight stormy spells, and 11 to 37 ms between
them. That had been put down to a busy machine, but the node counted the replays as load, and held every party's messages for the full 100 ms. Now
each caller's datagrams, with the replies to it, count for at most 50 a tick, since so many already share packets. Counting connections instead would
have passed the test, and left a real relay, with thousands of idle ones, as easy to slow. In a short run the medians were then 12.6 ms in both kinds of spell.
The flood was not timed again with this change alone.
