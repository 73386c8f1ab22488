# Measuring scale

The figures and commands are in [docs/scale.md](../docs/scale.md).

**What was not run.** No group of machines could be had, in several tries. So `shard` and `echo` have only
run on loopback, where process IDs end the realistic flood short of 3,500 workers. Sharing a process
would not help: a worker's threads, keepers and tasks are all but one of its IDs.

**Capacity on one machine.** Twelve nodes against three alone gave 2.6 to 3.5 times. But three nodes
lose a quarter of their rate when nine unrelated ones run beside them, so that ratio charges the relay
for the machine's shared cores and cache. Four separate relays of three nodes are the control, and
against those it is 3.2 to 4.2. The control was added after the first figure had missed, so both
are reported. [Routing between nodes](relay-routing.md) has the changes, and steering.

**What grew too fast.**

| What | How it was found | Now |
|---|---|---|
| Each worker pings ten times a second: 350,000 at ten times the customer | 2,000 idle workers cost eight nodes 1.2 cores, and the machine 5 | A node names a gap that holds it to 5,000 a second. With 80,000 idle services, twelve nodes take 3.3 cores. The price is a slower flight from a frozen, crowded node. |
| Each service that leaves a lost node caused a search of the trunk's whole queue, under the lock | By reading; the stall was not measured | One search a tick for all of them |
| A mirror stored 26 results a second | In the realistic flood, nearly every job that was 5 s late had a result over 90 KB. Each one's sync gave way to journals, as a large transfer's does. | Results of 1 MiB or less do not give way. p99 fell from 5.4 and 5.9 s to 3.8, and the worst from 17 s to 8.6 (2f4b251). |
| A shard's proxies need two open files for each connection | By counting | `--direct` |
| The scripted task took 4.7 ms of CPU to start | `perf stat` | A static C program |

Gossip, memory and set-up did not: 160,000 logins took 5 s, a node with 80,000 services and 13,000
idle connections 55 MiB, and a shard needs 15 ms for each worker with its users.

**Shards.** A user needs a grant from each worker, so a shard's users own only that shard's workers.
It can then check its own record and counter, and the machines share nothing but the relay and a
start time. Workers are dealt out by rank, which keeps the busiest as busy as in one whole flood.
The price is that no user's jobs span two machines.

**The perfect broker.** When all jobs arrive at once, a job's wait depends mostly on its place in
the queue, which a broker may choose. Comparing with the order of submission would measure that
choice. So the perfect broker uses the order in the counter. Its tasks pay for their own starts,
about 1.5 ms each; leaving that out adds under 0.2 s to the p99.

**Taking turns hurts the realistic flood.** At 350 workers the worst added wait was 30.8 s, and 30 s
is the longest that a worker waits for its turn. With the table out of reach, p99 fell from 25.8 s
to 4.85 s. That is one run each, under different outside load. The likely cause is that a job under
250 ms counts as short even if it only sleeps, so holding it back frees no core. At 1,170 workers
p99 was 86.5 s. Taking turns was removed in 9ee0e17, and came back in 10c7c1f for jobs that keep a core
busy. With it, p99 was 3.2 s at c1a094b.

**Restart.** It takes about 7 µs for each job, because the whole journal is read twice, results
included: once to find its end, and once to replay it. A profile at 20,000 jobs is flat:

| Part | Share |
|---|---|
| Copying from the page cache | 15% |
| The index of jobs, with its comparisons | 12% |
| Other copying and zeroing | 9% |
| CRC | 7% |
| Decryption | 6% |

Reading once, or replaying on a second thread, might bring a million records under 2 s. A million
jobs need an index on disk, which [the log does without](log-without-snapshots.md). None was tried.

**The allocator.** With mimalloc, a new worker's RSS was 15.3 MiB, and 18.1 after 100 jobs, against
12.8 and 14.5 with the C library's.

**Memory at 6bf86d9.** mimalloc came back for its speed. Asking it every 2 s to return free memory (41276fb) took the RSS
after 20,000 jobs from 49 MiB to 26 to 29, against 68 with the C library. A new worker's RSS rose from 12.8 MiB to 14.5 in one
build and 16.5 in the last, which misses the 15. A restart with a million jobs took 6.7 to 7.1 s and 141 MiB at 9ee0e17, and was not
timed again.
