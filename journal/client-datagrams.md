# Datagrams between a client and a worker

## How they were counted
A build with counters in the client's core ran a twentieth of the flood on one machine, which other builds kept at a load of 40 to 140:

```sh
sealrun-lab site --jobs 15000 --workers 175 --users 450 --realistic --zipf 0.7 --slots-per-host 600 --rtt-ms 40 --favour-nodes
```

Each column is one run, of 1,254 pairs of a user and a worker. The counts move with the load, and the waits (4.2 to 10.4 s at p99) say nothing.
The later builds also hold other changes to the worker and the relay.

| Datagrams | Before | Riders, with early probes | As built |
|---|---|---|---|
| To the client: attachments | 4,832 | 4,350 | 4,799 |
| Their keys | 4,700 | 4,158 | 4,655 |
| Receipts and small outcomes | 1,325 | 1,379 | 1,355 |
| A card alone | 2,046 | 1,429 | 507 |
| "Running" alone | 468 | under 25 | under 25 |
| To the worker: requests, which the workload sends three times | 3,762 | 3,762 | 3,762 |
| Probes | 661 | 1,774 | 343 |
| "Received" | 1,392 | 1,225 | 1,213 |
| **All, for each job** | **1.29** | **1.22** | **1.12** |

- A card waits for the receipt of its call, unless the call is large, since the client sizes its window by those. "Running" waits for any reply.
- **A wrong guess.** That alone gained little. The early card had told the client how slow the path was. Without it, the client probed after 250 ms,
  and each probe carried the session's opening. It now waits as after an outage when requests go on a path that it has not measured.
- Gathering "received" for 3 s in place of 1 gained about 1%, since most pairs send only one. Probes on a slow path may be 8 s apart, not 4. That was not measured by itself.
- What is left is mostly an attachment and a key for each commit and user. Sending the outcome whole would save a delivery, but put its bytes into the relay twice. Not built.

## After a node dies
These were found by reading, and each has a test. The small flood shows no storm before or after (7,000 and 7,500 datagrams from clients, the latter with early probes), so their gain is not measured here.

| Fault | Change |
|---|---|
| A change of node that took 500 ms counted as an outage, so clients went to the back of the line with all their running jobs. | Only the link says `Outage`, after six failures at every URL. The journal's own definition went too. |
| While a client waited there, a due timer was never cleared, and it spun. | A held worker has no timers. |
| Every client of a worker that was reconnecting searched all its mirrors. | That takes a user's question, or 3 s. |
| An outcome that went ahead on the lost connection was followed by its key alone. The client asked for 1, 8 and 64 at a time. | The worker sends it whole. A hundred outcomes now come together, as soon as the relay is whole. |
| A lost reply was made up for both after the repeated request and after the gap. | A job that was spoken of since is left out. |
| A lost call waited for the next probe. | A worker that has reconnected wakes its clients. |
| A change of node began the 10 s wait for a silent survivor again. | Two clocks were reset, the mirror's silence and the loss of the majority. Keeping only the first changed nothing (19.1 s). |

## Each throttle by itself
Through a line of 100 ms, with each switched off in turn. The figures are medians of three runs, or the range of two where something else ran beside it.

| Throttle | Load | On | Off | Kept for |
|---|---|---|---|---|
| Reading ahead | Python fetches 30 results of 3 MB, and 100 of 200 KB, in turn | 2.1 s; 2.0 s | 7.6 s; 10.0 s | That gain |
| Unacknowledged bytes | 200 rows of 60 KB at 2 MB/s; a cancel beside 150 at 1 MB/s | 6.8 s; 0.6 s | 6.8 s; 7.4 to 7.5 s | The cancel |
| Unanswered requests | 5,000 trivial rows | 2.7 s | 2.7 s | `a_busy_worker_is_asked_gently_and_a_cancel_goes_first` |
| A sheet's uploads | 30 rows of 2 MB at 10 MB/s | 7.0 s | 6.9 s | `large_inputs_go_a_window_at_a_time` |
| A sheet's downloads | 12 results of 16 MB at 40 MB/s: all; the median row | 5.9 s; 4.1 s | 5.8 s; 5.5 s | The median |
| A live log's window | 15 MB at 5 MB/s; a run beside a log on a lab's 1 MB/s | 3.9 s; 0.7 to 0.8 s | 3.6 s; 5.8 s | The run |

So none was deleted, and the windows of bytes and of requests remain two laws. The longer wait for attachments after an outage, and the skipping of sweeps,
act only in a large flood, and were not measured.
