# Routing between nodes

**Problem.** A party may know one URL, and must reach every worker and mirror. Nodes come and go,
and none may be special.

**Who is where.** Only workers and mirrors are gossiped, to every node. Clients are most of the
connections and come and go fastest, so they are reached by a return route that names their node and
connection. Each node sends only on trunks that it dialled, which leaves no tie to break when two
dial at once. A membership library would have needed its own port and transport, and still no
service table.

**Forwarding or steering.** Both were built: steering is 39aea99, and 17f3b06 removes it. A node
kept a majority vote over where a client's parcels went. At a lead of eight it named that node, and
the client moved if it had been given that URL, at most once a minute. One run each, on an idle
machine; the first four rows are `bench/capacity`, in messages a second:

| | Forwarding | Steering |
|---|---|---|
| 16 in flight for each of 576 clients, 3 nodes | 682,000 | 967,000 |
| The same, 12 nodes | 2,407,000 (3.53 times) | 3,835,000 (3.96 times) |
| 1 in flight for each of 2,304 clients, 3 nodes | 149,000 | 137,000 |
| The same, 12 nodes | 416,000 (2.79 times) | 451,000 (3.30 times) |
| The flood, p99 to the receipt | 10.5 s | 12.6 s |
| The flood, p99 to the result | 20.7 s | 23.3 s |
| The flood, nodes' CPU for each job | 0.137 ms | 0.170 ms |
| The flood, sends of each request (3 are asked for) | 3.16 | 3.34 |

Steering wins where a client has one worker and sends in batches. Without batches the system calls
on the parties' own sockets dominate, and it saves next to nothing. In the flood it lost on every
count, though one pair of runs can differ by a tenth anyway. A user has three workers, most bytes go
to mirrors on three different nodes, and a move costs a login and a resend just when the relay is
busiest. It also does nothing behind a load balancer. So forwarding stayed.

**Cheaper trunks.** Twelve nodes first carried 3.03 times what three did with batches (1,829,000
against 604,000), and 3.45 times without. Three changes made together (6b31188) brought the first to
3.53:

- A dialled WebSocket masks each frame, and each mask was a system call: 4% of a node's time. They
  are now drawn 64 at a time.
- A trunk kept up to 4 MiB of parcels until the next beat confirmed them. Eleven trunks' worth is
  more than the processor's cache, and two trunks' worth is not. It now beats every 128 KiB.
- A parcel with one recipient is passed on without building new lists.

None of that shows in the flood, where a job costs the nodes 0.137 ms against 0.14 before. Of that,
21% is the mirror with its syncs, 17% is waking threads, 12% is the C library's allocator, and the rest
is spread thinly. Nothing there was worth more than 0.02 ms.

**One lock.** The router is one state machine behind a mutex. Decoding, signatures and sockets are
outside it, and a connection takes it once for each batch. In a profile of the flood, half of the
connection threads' time was in the kernel and a sixth in the C library, mostly allocating. Queues
were allocating two tree nodes for a single item, and now keep one inline.

**Back-pressure.** Not reading a socket slows a sender without loss, but stops all its other
traffic too. So a pause lasts 250 ms at most, and is only for a recipient that is making progress.
The first version also paused workers for a node's mirror: 8,390 times in a flood of 60,000 jobs.
That lets the slowest of three mirrors set the pace of commits that need only two, so it no longer
does. A property test found another mistake: being paused renewed a dead party's lease.

**Admission with no shared database.** Tokens that carry their own signed quotas would still need a
list of revocations on every node. So there is only the list: one rule for each institute or key,
the latest winning. Two changes to one institute on different nodes at the same moment keep only the
later.

A cluster on loopback must start with no flags, and so with no secret. A secret file shared through
the home folder would be a surprise outside `--dir`. Instead such nodes accept each other only while
they accept anybody, and the first token is refused until there is a secret.

## Keys on a node with a new disk

**Problem.** The outside check retired two nodes in turn, stopped the worker and killed the third. Both holders of a result were up, yet a new home could not
fetch it, in 4 runs of 8: public keys were copied only when they were published.

| Option | Why not, or why |
|---|---|
| A worker publishes again when the list of nodes changes | It helps neither a worker that is off meanwhile nor a user who published once. |
| Send the whole directory on each new peer link | 16 MB for each link at the customer's size, just when an outage ends. |
| **Every node keeps all keys, and compares 64 digests each second** | Chosen. It costs about 600 bytes a second on a peer link, and also repairs a lost copy. |

A node now says that a disk may go only once every other node has had its keys. The sizes are computed, not measured.
