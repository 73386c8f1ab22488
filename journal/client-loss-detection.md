# How the client finds out what was lost

## The problem
After an outage, a worker may take many seconds to reach a request. To a client that looks like loss. If it sends again on a
timer, the slowest worker gets the most extra work. Yet a real loss should cost a few round trips, and a job that runs for
two days should cost almost no traffic.

## Towards the worker
A receipt is a poor acknowledgement, since it waits for a commit. But a worker echoes the number in `Ask::Card` at once, so
every message starts with one. That gives an acknowledgement, a round-trip sample and a fresh clock, with no new message type.
Two ways to treat a timeout were built (293983e; the loser was removed in 54d0488):

- **Resend** the unacknowledged requests.
- **Probe** with a card alone, and resend only once a later number is acknowledged and theirs is not.

Both use the same backoff. Each row is 1,000 seeds of 10 jobs against a scripted worker in virtual time, whose round trip
had been 20 ms until then. The slowness is plain delay, so it leaves out the further delay that extra copies would cause.

| Round trip, loss each way | Copies of a request: probe | resend | p99 wait: probe | resend |
|---|---|---|---|---|
| 40 ms, 1% | 1.01 | 1.01 | 0.24 s | 0.20 s |
| 40 ms, 10% | 1.11 | 1.11 | 0.71 s | 0.46 s |
| 2 s, none | 1.00 | 5.52 | 2 s | 2 s |
| 10 s, none | 1.00 | 9.34 | 10 s | 10 s |
| 10 s, 1% | 1.01 | 9.25 | 20.2 s | 10.2 s |

Probing costs a lost request one more round trip, which hurts when the worker is slow and the network is lossy at once.
Resending multiplies the load by five to nine just when the worker is behind. Probing stayed. In real floods of 30,000 and
60,000 jobs with three copies asked for, clients sent 3.00 to 3.02 a job.

## From the worker
Statements are pushed, and replies are counted, so a gap shows a loss at once and `Ask::Missed` names it. Asking about every
open job instead would cost a user with 30,000 jobs a megabyte for each loss. A lost last message leaves no gap, so a
waiting client probes, from 0.4 s to at most 4 s apart. That interval starts again on a new submission or a gap, but not on a
statement: in a flood each user gets one every few seconds, and would never back off.

## A wrong guess
The card and the task list were assumed to come in one message, so the list alone ended a refresh. The worker sends them
apart, and may hold the card for a commit. A refresh now ends only once a card at least as new as the question has come.
