# The first seconds after an outage

## The problem
In the flood, nothing ran for the first 1.5 s, and we had blamed the redial delay. **That was wrong.** Counters, read every
0.1 s, showed nearly everybody logged in by 0.6 s. It was the first *commit* that came at 1.4 s, and at 2.0 s on the busiest worker.

- Workers came back after their clients, having failed for longer. Clients got 26,000 hints that a worker was absent.
- A worker then needed three round trips to its mirrors: to learn that its session was gone, to open one, and to append.
- By then the relay was passing on some 700 MB of requests. A round trip to a mirror took 0.2 to 0.5 s.

The disk was another wrong guess. It wrote a flat 320 MB/s, which looked like a cap, but 24 writers get 1,550 MiB/s from it
and a mirror's sync took 2 to 4 ms. The relay's threads spent as long waiting for a core as running (6.9 s against 7.0).

All figures are single runs of 300,000 jobs on one machine. Its speed drifted by 10 to 20% between runs.

## What stayed
| Change | Before | After |
|---|---|---|
| A worker that was in use redials every 0.16 to 0.32 s | half of the workers in by 0.4 s | by 0.2 s |
| New mirror sessions after a second without a link (measured with the row above) | first commit at 1.4 s | within 0.2 s, though most workers still waited over 1 s |
| A client's first probe after an outage waits 1.5 to 3 s | 31,700 probes | 10,400 |
| All three | 3.25 sends a job | 3.09 |

A busy worker now dials a dead relay 12 times a second. Any other link dials twice a second as before, and neither rate grows
with the number of URLs any more. The price of the later probe is that a first message that is really lost costs about 2 s more.

Three smaller savings were not measured alone: hashing a label and its body in one piece, reading a small result without
building a view of its job, and buffering the lab's record, which had cost two writes a job.

**None of this is shown to shorten the flood.** One run of each, before (24aa3cf) and after (8d645be):

| | Before | After |
|---|---|---|
| Flood, p99 | 15.9 s | 19.0 s, with a stall in its tenth second that we did not explain |
| Flood, clients' CPU a job | 0.32 ms | 0.33 ms |
| Flood, sends a job | 3.21 | 3.11 |
| 30,000 jobs at 40 ms and 1% loss, p99 | 4.2 s | 3.8 s |
| Steady, p99 | 13.2 ms, beside other work | 12.9 ms |

## What failed
**Spreading the clients out** (49d1313, removed in b6dd0a3). Clients dialled all URLs together and backed off faster, so their
backlogs arrived evenly. These runs had the new mirror sessions and the later probe.

| Redial | Busiest worker's first commit | p99, s | CPU, ms a job |
|---|---|---|---|
| As before | 0.4 to 0.6 s | 15.5 | 1.53 |
| Workers first, clients over 2 s | under 0.2 s | 16.7 | 1.59 |
| Workers first, clients over 3 s | 0.2 to 0.4 s | 17.6 | 1.70 |

The wait followed the total CPU time, and not the first commit. Nothing was gained for making every user wait longer.

**Serving clients from a few shared tasks** (1b058e1, removed in 9b2389e), so that trunks and workers would get their turns
sooner. Mirrors answered no sooner (0.58 s on average, against 0.64), logins were slower, and 2,751 links suspected their
node, against 364. The p99 was 24.3 s against 22.7. Both runs came before workers took turns.

**Nice -10 for the relay's threads**, as a diagnosis, took requests in about twice as fast and left the round trip to a mirror
as it was.

## Spreading the backlogs, for the outage test
The spreading above was judged by the flood's p99 alone. The outage test has limits on time *during* the drain, and broke them
only in its first 5 s: 170 to 290 threads were runnable, and every hop of a commit queued behind the requests. These are all its
runs after workers [took turns](taking-turns.md). A short run has 1,000 jobs of history and an outage of 3 or 5 s.

| Code | Run | Longest stall, s (limit 1) | Newcomers' receipts, p99, s (limit 2) |
|---|---|---|---|
| Turns only | full; short | 1.4; 3.6 | 2.3; about 7 |
| With the changes above | short | 2.4 | 2.2 |
| And trunks, workers and the mirror on threads of their own | short | 1.5 | 3.2 |
| And backlogs spread over 6 s (2f8bee7) | short | 0.63 | 1.43 |
| Spread over 6 s, one set of threads | full | 0.78 | 1.79 |
| Spread over 8 s (6bf86d9) | full, with the real 20 minutes | 0.89 | 1.64 |

Serving the queue better did not help enough, so we avoid the queue. A client sends each backlog at a random moment, over as long
as it has waited (97ade5b). Whatever its user asks anew goes at once, which is why this is in the client and not in the redial.
The flood's p99 was 17.2 s without and 17.0 s with a spread of 6 s, because the work is the same and cores are never idle. We then
raised the cap to 8 s for margin (6bf86d9).

**The price** is paid where the cores *would* be idle: after a long outage, a lone queued job waits 4 s more on average. The
realistic flood at a tenth of the size went from an added p99 of 3.8 s (5.4, 5.9 and 3.2 s in runs just before) to 7.6 s, and now
misses its 5 s. A better design would have the relay say how long to spread, from the number of logins that it sees. It was not built.

The separate threads were removed (in the parent of 6bf86d9). A socket stays with the runtime that accepted it, so each hop cost
one more wake-up: steady p99 was 13.9 ms with them and 12.1 ms without, and the nodes' CPU 7.7 against 5.7 ms a job.

## What clients still cost
The aim was 0.15 ms a job. **It was missed.** About a third of their time is signing and saving before the relay returns,
which the wait does not include. The rest is flat: the kernel has 27%, curve arithmetic and the allocator about 9% each, and
BLAKE3 7%.

| For each job, before these changes | |
|---|---|
| Messages sent, with all copies | 0.52 |
| Of those, polls and probes | 0.12 and 0.11 |
| Messages received | 0.67 |
| Pings | 0.13 |
| Signature checks | 0.23 |
| Writes to the outbox, none synced | 0.28 |

Not tried, for these reasons:
- **aws-lc-rs for Ed25519** would save 7 µs on each check, or 2 µs a job, and it accepts small-order keys.
- **Fewer polls.** They already come 2 to 4 s apart, and they bound how long a lost last outcome goes unnoticed.
- **A greeting before the requests.** The busiest worker would open thousands of sessions before it saw its first job.
