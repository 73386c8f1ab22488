# Routing between nodes

**Problem.** A party may know one URL, and must reach every worker and mirror. Nodes come and go,
and none may be special.

**Who is where.** Only workers and mirrors are gossiped, to every node. Clients are most of the
connections and come and go fastest, so they are reached by a return route that names their node and
connection. Each node sends only on trunks that it dialled, which leaves no tie to break when two
dial at once. A membership library would have needed its own port and transport, and still no
service table.

**Forwarding or steering.** `crates/relay/examples/load messages` measures what steering could save at best, by
putting each client on its worker's node. Three runs each, with glibc's allocator, on a busy machine:

| Placement | Nodes' CPU for each message |
|---|---|
| 3 nodes, steered | 3.1 to 3.7 µs |
| 3 nodes, any pair | 6.7 to 8.0 µs |
| 12 nodes, any pair | 9.2 to 9.9 µs |

Forwarding doubles the cost of a message, but a job in the flood takes about five, so steering would
save some 20 µs of 2,400. It could not be had in full either: a user has several workers, a worker's
mirrors are on three nodes, and a party behind a load balancer cannot choose. It was not built. By
CPU alone, 12 nodes carry about 3.2 times what 3 do; that was not measured on separate machines.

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
