# Measuring scale

The figures and commands are in [docs/scale.md](../docs/scale.md).

**What was not run.** No group of machines could be had when the shards were ready. So relay
capacity and ten times the customer are unmeasured, and `shard` and `echo` have only run on
loopback. One machine cannot stand in for either: 12 nodes would share its cores with their load,
and it ran out of process IDs at 3,500 workers.

**Shards.** A user needs a grant from each worker, so a shard's users own only that shard's workers.
It can then check its own record and counter, and the machines share nothing but the relay and a
start time. Workers are dealt out by rank, which keeps the busiest as busy as in one whole flood.
The price is that no user's jobs span two machines.

**The perfect broker.** When all jobs arrive at once, a job's wait depends mostly on its place in
the queue, which a broker may choose. Comparing with the order of submission would measure that
choice. So the perfect broker uses the order in the counter. Its tasks pay for their own starts,
3 ms each here; leaving that out turns the best run's p99 from 4.85 s into 6.0 s.

**Taking turns hurts the realistic flood.** At 350 workers the worst added wait was 30.8 s, and 30 s
is the longest that a worker waits for its turn. With the table out of reach, p99 fell from 25.8 s
to 4.85 s. That is one run each, under different outside load. The likely cause is that a job under
250 ms counts as short even if it only sleeps, so holding it back frees no core. At 1,170 workers
p99 was 86.5 s. Taking turns was removed in 9ee0e17.

**A worker panics if it cannot start a thread.** Tokio's `spawn_blocking` does that when its pool
is empty and the kernel refuses one, here while discarding a job's folder or doing a transfer's disk
work. It is a crash like any other, so running jobs end as interrupted. It is not fixed.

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
