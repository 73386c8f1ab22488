# Leaving a frozen node

**Problem.** With one of three nodes frozen, a receipt must still come within a second. A frozen
node keeps its sockets open and its kernel accepts new ones, so only silence reveals it. But a node
in a flood is silent at times too, and 3,000 parties that drop it would make things worse.

**A timeout that closes the connection** has to be both short and never wrong, so it was not built.
A link *suspects* its node after three unanswered pings, dials elsewhere, and moves only if another
node speaks first. A false alarm then costs a dial, and no messages. Pings are counted, not timed,
so a stall of the link's own process accuses nobody. Both ends count any bytes as a sign of life,
since a ping can wait for seconds behind cargo on a slow line.

That alone is not enough. `crates/relay/examples/load failover` freezes one of three nodes and sends one request
to each of 200 idle workers, repeated only if the client's own link reconnects:

| Version | Answered within 3 s | Slowest answer |
|---|---|---|
| Workers ping only when they have sent something, or every 15 s | 131 of 200 | 394 ms |
| Workers that had work lately ping every 200 ms | 149 of 200 | 398 ms |
| That, and nodes send unconfirmed parcels after a worker that has moved | 200 of 200 | 473 ms |

The first two rows are the final code with `WATCHFUL_FOR` or `UNCONFIRMED_BYTES` set to zero, one run
each. An idle worker has nothing outstanding, so it must ask. And what other nodes had already sent
into the frozen one would otherwise wait for the client's retry. The pings cost a node about one
unbatched message, 17 µs, five times a second for each such worker.

Nodes need no quick verdict on each other: the worker's new login outranks its old one. They close a
trunk only after 5 s.

**What went wrong.** In a flood of 60,000 jobs at a load average near 190, logins equalled
connections on every node, which suggested that false alarms were no problem. The full-size flood
with faults showed otherwise. Starved of CPU, 9,000 clients kept suspecting busy nodes, moving and
resending, and only 3,000 jobs finished in 135 s. Since `56a62c8` only the first alarm is acted on
at once, and each further one doubles the wait.

**Not done.** Sending commands right behind the login would save one round trip of four. Callers
send on `Up`, though, and a refused or lost login would have to take that back.
