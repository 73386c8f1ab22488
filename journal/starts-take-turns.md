# What workers and clients ask of the relay in a flood

**Problem.** The flood on separate machines [admits 17,000 to 19,000 jobs a second](the-flood-without-turns.md), where its goal needs 33,000, and the nodes' cores are the limit.

## A model on one machine

One shard of the flood ran against three nodes, each behind a token bucket (`tc` with `htb`) that charges 6,000 bytes more for each packet, as
[the tunnels do](flood-roofline.md). The buckets' rate is 396 MB/s, and it and the nodes' windows shrink with the share of the flood. A 36th then gave a p99 of 16.8 s
and a median of 8.9, where the cluster gave 17.5 and 8.4. The model leaves out the links between nodes, and TLS. [A patch](starts-take-turns.patch) has its counters and every experiment below.

| In 18 s, for 9,086 jobs of 676 pairs of a user and a worker | Count | |
|---|---|---|
| Commits | 1,854 | Half hold nothing but outcomes. |
| Probes that carry a session's opening | 658 | One went ahead of each backlog, while its outbox was read, and each was answered. |
| Results sent again, to the witness | 14 MB | Of 52 MB. It stood in whenever one node's queue was 200 ms longer than another's. |
| Datagrams that only bring the witness level | 375 | |
| Probes of one mirror | 1,134 | |

## What was kept

- A client sends no probe ahead of requests that are about to leave.
- In a rush, a holder may lag by two round trips, up to 600 ms, before the witness stands in. A holder that the relay calls absent is still replaced at once.
- In a rush, a witness that lacks fewer than eight entries gets them after 5 s, in place of 1. It is still sent them at once when a commit needs it.
- Commits that are over 250 ms late may be as far apart as they are late, up to 500 ms.

## The figures

The model at a sixth of the flood, on an idle guest, cut off after 26 s. Each row is one run. "Patient" is a prototype of the first three changes, with longer timeouts and
gathering too.

| Seconds | Added wait, median; p99 | Receipt, median; p99 | Calls and replies | Sent again, MB | Packets |
|---|---|---|---|---|---|
| No change | 7.7; 14.1 | 8.4; 14.8 | 41,016 | 46 | 332,134 |
| Patient | 7.3; 13.8 | 7.5; 13.7 | 33,041 | 2 | 316,946 |
| That, with half the nodes' window | 7.2; 13.9 | 8.3; 14.0 | 33,063 | 0 | 309,667 |
| Patient, with turns in which a start counts as half a request | 9.3; 13.2 | 4.2; 8.7 | 39,785 | 38 | 320,534 |
| As a whole one | 10.8; 14.6 | 4.3; 9.9 | 40,236 | 14 | 348,697 |

The calls fall by the first change alone, and the bytes sent again by the second. No gain in seconds stands clear of the noise.

On 39 machines, in one run each on noisy hosts, "patient" gave 7.8 and 16.0 s. With turns it gave 13.8 and 20.1 s, and receipts took 4.9 and 13.5.

## Turns for starts lost

To [hold results back](receipts-first.md) was unsafe. To hold *starts* is safe, and should order the work as well. So a client marked its backlog, and a worker accepted
those jobs at once, but joined the clients' line before it started each 128 of them. Reagents and newcomers did not wait.

Receipts came a third sooner, and results later. A receipt and a start no longer share a commit, clients poll while they wait, and each commit's outcomes scatter over more
clients, so a job costs more. One window cannot pace both kinds of turn either: the nodes idled during admission, and were swamped when the line ended. This is the
third design that reorders the flood without making it cheaper, and none has gained more than a second.

## Also dropped

| Idea | Why |
|---|---|
| Outcomes without a key gather for 250 ms while more jobs run | 12,252 commits against 12,340. Even 1 s saved none: the lone outcomes are those of long jobs. |
| Timeouts that allow 600 ms for the spread of round trips | It halves the probes, which are 3% of the frames, but a lost entry would stall its journal that much longer. |

## What binds each goal

| Goal | What binds it |
|---|---|
| The flood on separate machines, its receipts, and with a node killed | The nodes' cores. Each result enters them twice and leaves once, and a commit costs about 16 packets. A client's part for one worker is 13 jobs, and needs a commit before its starts and one after its ends. It takes 2.7. So ideal batching would save a quarter of the commits, and none of the bytes, where the goal needs the whole cost halved. |
| A newcomer's receipt | The logins of the first 3 s, and then the queues that the nodes' window allows. In the model, half the window took it from 2.4 to 1.7 s at no cost. |
| The flood on one machine, and CPU for a job | The cores. A job takes 3.3 to 3.8 ms, so 32 cores need over 10 s, and NATS takes 8 to 9. The profile is flat: no function has 2% of it. Shims and tasks take a quarter, and so do the clients and the workers' loops. |
| Steady load on one machine | Three syncs in a row: the outbox's, the start's and the outcome's. At 250 jobs a second, receipts took 6.7 ms at the median, and results 11.6. |
