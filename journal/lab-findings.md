# What the lab found

Each entry is a fault that a scenario on real processes exposed. All runs were on one 32-core machine that other work
kept at a load average of 100 to 350. That made timings poor, and it also exposed the two overload faults. No run
showed a second start, a changed outcome or a wrong result.

## One lost message hid a worker for good

`chaos` and 11 of 12 `disks` cases failed during set-up: `add` got no answer from one worker. The worker published its
keys once for each connection, and the proxy had dropped that message. Existing users were unaffected, so it would have
shown only when someone new joined. The worker now looks up its own address, and publishes again until the relay
returns its keys.

Before that, `add` sometimes reported "not allowed" for a confirmed grant: the task list had arrived and the card, in
another message, had not. The client now waits for both.

## A busy relay was taken for a frozen one

In `flood`, 2,942 of 300,000 jobs ran in 135 s, and the nodes lost each other. A party that heard nothing for about
0.4 s dialled the other nodes, moved, and sent everything again. That is right for one frozen node. With 9,000 parties
and slow nodes, the dials kept the nodes slow. The first alarm still acts at once, so failover costs the same. Each
further one within 20 s doubles a wait, up to 8 s. The flood then drained, with 16,600 logins for about 10,000 links
half-way through.

## Fair queues starved the journals

The flood now drained, but one journal went 67 s without a commit. The nodes' metrics showed 40 to 65 MB queued and
81,000 parcels dropped for full queues. Senders took equal turns, and a node's mirror is one sender, so the
acknowledgements for 500 workers had the share of one client among 3,000. A trunk also moved only one batch for each
round of all connections' tasks. Replies and journal entries now weigh less than new requests, and a control connection
may move 32 batches at a time.

| Run, 20,000 jobs of history | Messages | Sends per job | Median wait | Longest stall | Newcomers' receipts, p99 |
|---|---|---|---|---|---|
| Equal turns | 11.3 million | 4.09 | 192 s | 67 s | 30 s |
| Weighted | 4.2 million | 3.08 | 31 s | 17 s | 10 s |
| Weighted, again | 3.7 million | 3.18 | 41 s | 5.6 s | 9.3 s |

The load differed between these runs, so the counts say more than the times. More batches for trunks had made no
difference by themselves in a closed-loop test of the relay. Strict priority was not tried, since any sender can claim
to be replying.

## A late card got fresh requests refused

In `replay`, 4,150 of 360,000 fresh jobs were refused as expired, always just after the clocks had been stepped by an
hour. A card that was on its way across the step was dated by its arrival, so the next deadlines were an hour early. A
relay that holds a reply could do the same. The client now ignores a card that took over a minute.

The checker also reported these jobs as run after a refusal. That was the lab's doing: submitting a refused job's intent
again makes a new request, as it should, and both had the same number.

## Idle sessions doubled a worker's memory

In `replay`, a worker grew from 27 MiB on day 10 to 54 MiB on day 90 while its journal stayed level. Each session kept
a list of the statements sent in it, for answering reports of loss, and clients leave without a word. Dropping whole
sessions would make each replayed opening cost a key decapsulation again. So the sessions stay, and the lists go after a
minute or two without use.

## Still open

- **The flood's journals stall.** After a real 20-minute outage the longest stall was 7.6 s against a limit of 1 s. The
  hot worker gave no receipt for 6 s, and almost no outcome until most other workers had finished. The likely causes are
  that its one thread competes with 2,000 task slots, and that its mirrors' replies share a connection with its clients'
  requests. Neither has been confirmed. That run's nodes were upgraded to the weighted queues during the outage.
- **A node's memory stepped up** from 67 to 153 MiB between days 60 and 70 of `replay`, while the lab was short of CPU,
  and stayed near that. The guess is a backlog of replays whose memory the allocator kept. An earlier run was level.
- **Whether replays slow jobs** is not settled: 1.52 and 1.44 in full runs, 1.01 and 0.98 in short ones, all with more
  noise than that between spells.

## Mistakes in the lab itself

- The damaged-journal case zeroed the file that only reserves space. It was caught because the case demands that the
  worker report damage.
- `chaos` waited for each restarted driver, so on a busy machine most kills came after the last job. It interrupted 26
  jobs then, and 237 once it kept its pace.
- One proxy for each node ran out of open files when most parties chose that node.
- `flood` held back its newcomers and crashes until the hot worker's mirrors had caught up. That took 16 s, and hid the
  worst of the drain. They now begin with the first result.

**One failed `replay` run.** On an overloaded machine, a node's memory once stepped from 93 to 153 MiB, and storms slowed jobs
1.44 times. The cause was not confirmed. Both later runs passed, the last on an idle machine at 6bf86d9.
