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
6. What are the figures of whole runs, in turn with the code from before, and beside NATS?

Each figure is one run of 46fe29b6 without LTO, with [a patch](the-flood-on-the-merged-code.patch) that has the counters and every variant, stopped 17 to 26 s after the start. So the busiest workers' tail is missing, and a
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

On one machine, a node cost 0.46 ms for a trivial job, in one run of 20,000 beside other work. With TLS and the realistic jobs it cost about 0.8, set-up included. On the clusters,
where it has more to do at a time, its process took about 0.3 ms for a realistic one.

## The mirror's thread, and threads of its own

On a node of the third cluster, that thread ran for 0.3 s of each second, waited 0.4 s for a core, and waited 0.06 s for a lock. Its calls queued meanwhile, up to 400 MB of them on the
second cluster, and workers sent 300 to 500 MB again to a witness. The trunks' tasks likewise get one turn in each round of thousands. So we gave the mirror's connections and
the trunks two threads of their own, and those and the mirror's a higher priority.

| Fourth cluster, 18 s | Shared threads | Their own |
|---|---|---|
| Queued at a node, at most, MB | 187 | 28 |
| Sent to a witness that stands in, MB | 460 | 99 |
| KB in and out of the nodes for each result | 61 | 55 |
| Results by the end, thousands | 234 | 239 |
| Receipts in the second second, thousands | 20 | 6 |
| Added p99, s | 16.8 | 17.1 |

| Fifth cluster, 22 s, a node killed after 5 | Shared threads | And the mirror's priority | Their own | Their own, with only the mirror's priority |
|---|---|---|---|---|
| Results by the end, thousands | 190 | 185 | 185 | 161 |
| Seconds after the kill with under 7,000 results | 4 | 6 | 7 | 8 |
| A newcomer's receipt, p99, s | 4.7 | 7.7 | 7.4 | 8.3 |

**Neither was kept.** The queues were a symptom. What the mirror gained the logins lost, and with a node killed the logins are what everybody waits for. One earlier run had shown a fifth
more results with the priority, but it was the second on its cluster, and first runs are often slow. Logins were not given threads of their own either: they need the same cores.

## A node's death

For 4 s almost nothing commits. The two other nodes then take in about 140,000 packets more than their results need, and only some 55,000 of those are the 5,400 logins. The rest carry 35,000
probes of mirrors, 8,500 lists of the nodes, keys that are published and looked up again, and 35,000 notices that the dead node is doubted or absent, or acknowledge those. A worker
does most of that twice, once when its other link stands in and once when its own is back. **That is what to trim next,** and it may gain 1 to 2 s. After that, two such nodes deliver 11,000
results a second, so the goal needs a job that costs them half as much.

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
| A node that runs late and does half as much as the others sends its parties away | It was meant to act 5 s sooner than the present rule. But it judged a node that was only somewhat slower, and the two others could not bear the move. Moving 5,400 parties costs more than a slow node does, unless that is very slow. |
| Entries under 20 KB go by one link, and cross a trunk | Later entries overtook them, and 350 to 480 MB were sent again. |
| In a rush, a commit waits 150 ms for tasks that are still running; clients' messages linger for 200 ms after their turn; the listener delays its first acknowledgements | Together they saved a seventh of the commits and 4% of the packets for each result, and 2% more results had come. That is too little for making results wait. |
| Workers' messages linger for 15 ms, so that replies carry TCP's acknowledgements | Packets out fell by 3%, and packets in rose by 2%. |
| A second bulk link, so that blobs cross no trunk | Not built. It would save about 0.9 GB of sending, and cost 1,400 logins, and a second crossing of each lab's line. A tenth fewer bytes gained only 3% on the fourth cluster. |
| Busy workers wait until the small ones are done | Not built. A quarter of the results before the last receipt are not yet due, so this would take about 3 s off the p99. But it idles slots, so a third of all jobs would end about 8 s later. |

## What binds each goal

| Goal | What binds it |
|---|---|
| A quarter of NATS's wait | The nodes' cores. After 2 s of logins they deliver 16,000 to 22,000 results a second, by their hosts, and 230,000 pass before the last request does. Half of those cores go to the tunnels. No remedy that we tried moved that by more than 3%. |
| A third, with a node killed | The same, on two nodes, and the storm above. |
| A newcomer's receipt in 2 s | It took 2.2 s with the narrower window. A tenth of the newcomers arrive during the logins. |

## Whole runs

This answers question 6. The code from before, 46fe29b6, ran in turn with ab7c9f2f, three times each. Both were built without LTO.

| Seconds | 46fe29b6 | ab7c9f2f | ab7c9f2f with a node killed, one run | NATS, one run |
|---|---|---|---|---|
| **Added wait, p99** | **19.2, 18.4, 21.4** | **20.3, 16.3, 21.8** | **28.8** | **38.8** |
| Its median | 8.0, 9.0, 13.1 | 10.2, 7.8, 8.1 | 16.1 | 24.1 |
| Against the order submitted, p99 | 25.2, 26.5, 36.2 | 26.4, 24.9, 25.8 | | 50.3 |
| Receipt, p99 | 15.5, 15.7, 21.6 | 19.2, 16.2, 22.1 | 28.5 | 7.3 |
| A newcomer's receipt, p99 | 3.4, 3.4, 9.0 | 2.8, 2.2, 8.1 | 7.5 | |

The two commits' added waits differ by less than the runs of either do. The mean of ab7c9f2f is 0.50 of NATS's, and the run with a node killed is 0.74, so all three goals
were missed. [The optimised build of 0.6.0](the-flood-of-0.6.0.md) was measured later.
