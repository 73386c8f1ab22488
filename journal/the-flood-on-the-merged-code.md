# The flood on the merged code

**Problem.** The flood on separate machines last added [35 to 42 s](where-the-time-goes.md) at p99, and the parked work [15 to 21](what-a-flood-costs-a-node.md). The two
have since been merged. The goal is a quarter of NATS's 37 to 45 s, and a third with a node killed.

## The questions for separate machines

On one machine the tasks take the nodes' cores, packets cannot be delayed, and the workers fall behind before a node does. Each question had
[the smallest cluster that can answer](the-flood-without-turns.md): 3 nodes of 4 cores and 36 generators of 8, with TLS and a real 40 ms.

1. What binds the merged code, the nodes or the generators?
2. What does each way of sending fewer packets gain?
3. The mirror's thread was busy for 85 to 95% of each second, and on a core for a third of that. What does it wait for?
4. What do threads of their own for the mirror's and the trunks' connections gain?
5. Do those threads, or only a higher priority for the mirror's, help when a node is killed, and the other two are overloaded?

Each figure is one run of 46fe29b6 without LTO, with counters and switches patched in, stopped 17 to 26 s after the start. So the busiest workers' tail is missing, and a
p99 near that time is only a lower bound. **The hosts matter more than any change did:** the same code cost the nodes 0.53 ms for each result on one cluster, and 0.87 on
the next. For the second and third clusters we chose the three least disturbed of five nodes.

## What binds it

The nodes do. On the second cluster the unchanged code added **13.3 s** at p99, with a median of 6.9 s, and newcomers' receipts took 3.0 s. The generators used a third
of their cores, and the p99 of their median one was within 0.4 s of the whole's. Even one that lost 60% of its cores to its host was only 1.8 s later. On the first cluster a host
took 60% of one node's cores, and the flood added 22 s and over 25.

| A node's 4 cores, in the drain | Cores |
|---|---|
| The tunnel's programs and the kernel's workers, which are no part of sealrun | 1.5 |
| Connections | 0.7 |
| The mirror's thread and its syncs | 0.35 |
| Blobs' files | 0.25 |
| Taken by the host; idle | 0.2; 1.0 |

No function of ours has over 2%. Four busy loops did get all four cores, so [the host does not cap a guest at three](around-the-trunks.md), as we had believed.

| Of 16.4 GB into and out of the nodes | GB |
|---|---|
| Needed: two copies in, and one out | 10.4 |
| Requests, three times each, and receipts | 0.75 |
| Sending blobs to their second holder | 1.4 |
| Sending entries, attachments and requests over the trunks | 1.4 |
| Pulls that cross a trunk, both ways | 0.9 |
| Stand-ins, and the rest | 1.5 |

The trunks' share has been put at 47%, but half of that is the second copy arriving, which it must do by some way.

## What was kept

| Change | What it gains by itself |
|---|---|
| A least window of 8,000 requests, in place of 12,000 | Commits took 288 ms against 380, and newcomers' receipts 2.2 s at p99 against 2.8. By the 17th second 3% fewer results had come, which is within the noise. On another cluster, a window of 20,000 took them to 579 ms and 4.6 s. |
| [Only one of three nodes can be slow](bugs/two-slow-nodes-leave-one-with-everybody.md) | It ends a collapse to 3,000 results a second. |
| Surveys begin ten times less often in a rush | Not run alone. One flood had 41,000 of their messages, and each takes the mirror's thread about 0.24 ms. |
| In a rush, a late mirror is no reason to ask for the list of nodes again | Not run alone. In the collapse, workers asked 25,000 times, for 109 MB. |

## What was not

| Idea | Why not |
|---|---|
| Resuming TLS | It saves only the certificate's signature, since rustls always exchanges keys. That was 2.3% of a node's time during the handshakes, and no round trip or packet. |
| Resuming logins by a ticket | Their signatures were 4.6% of the same two seconds. The two together would gain 0.15 s, for a key that all nodes must share and keep across restarts. |
| [A node that runs late and does half as much as the others sends its parties away](the-flood-on-the-merged-code-starvation.patch) | It was meant to act 5 s sooner than the present rule. But it judged a node that was only somewhat slower, and the two others could not bear the move. Moving 5,400 parties costs more than a slow node does, unless that is very slow. |
| Entries under 20 KB go by one link, and cross a trunk | Later entries overtook them, and 350 to 480 MB were sent again. |
| In a rush, a commit waits 150 ms for tasks that are still running; clients' messages linger for 200 ms after their turn; the listener delays its first acknowledgements | Together they saved a seventh of the commits and 4% of the packets for each result, and 2% more results had come. That is too little for making results wait. |
| Workers' messages linger for 15 ms, so that replies carry TCP's acknowledgements | Packets out fell by 3%, and packets in rose by 2%. |
| A second bulk link, so that blobs cross no trunk | Not built. It would save about 0.9 GB of sending, and cost 1,400 logins, and a second crossing of each lab's line. A tenth fewer bytes gained only 3% on the fourth cluster. |
| Busy workers wait until the small ones are done | Not built. A quarter of the results before the last receipt are not yet due, so this would take about 3 s off the p99. But it idles slots, so a third of all jobs would end about 8 s later. |
