# Pools

## The problem
Every job named its machine, so jobs waited for one that was off while others idled. A pool must choose a machine with the laptop shut, start each job at most once
whatever the relay does, and keep keys, cancels, logs, readers, left jobs, sources and proofs working.

## Options
Only the first was built, so the others have no figures.

| Option | Outcome |
|---|---|
| A second `Worker`, with a dispatcher in place of its runner | Built. Admission, keys, deposits, left jobs and recovery are the worker's own code, and the client only learned where a result lies. |
| The queue in the coordinator's records | Its host's identity would answer for several names, and every lookup, deposit and left item would need a second form. |
| A child as an ordinary request, signed by the pool | It would hold the parameters and inline inputs twice, which does not fit a datagram. |
| A child under the job's own ID | A job that was handed back could never return to that member. |

A child's ID shares 20 bytes with its job's. So a member finds a child's siblings, and a pool finds a child's job, by a range of the map that each has already.

The member's pass for a large result is sealed into the pool's outcome. A later step then needs only the pool and the mirrors. In the clear, it would let a reader pull after a revocation.

## What was measured
One run on a busy machine: 600 jobs with heavy-tailed durations, on five members with 16 slots and no added delay, took 1.11 times a perfect dispatcher's time.
[What binds a pool](what-binds-a-pool.md) has the sweep on 50 machines, the rate of trivial jobs and an idle pool's delay.

## What is left
- A pool stays on its host when the coordinator moves. [Three hosts](three-coordinators.md) can share it.
- A member does not cache inputs between jobs. [Placing a pool's jobs](placing-a-pools-jobs.md) says what that would take.
- `sealrun workers` shows no load, and the outside check has no pools.

[The first simulation](bugs/pools-first-simulation.md) found four faults.
