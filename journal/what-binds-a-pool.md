# What binds a pool

## The problem
Pools had three goals and no figures: a sweep within 1.15 times a perfect dispatcher's time, 5,000 trivial jobs a second, and at most three
more round trips for a single job. [Another page](figures-before-0.6.0.md#pools) has the method and the figures.

## On an idle machine
The sweep meets its goal in all six runs below, and the rate in only two. Two builds took turns on 32 AMD EPYC cores, without link-time optimisation.
Both have the larger window and the rule for holding jobs that the next sections describe. No job started twice or was interrupted.

| Measure | c71dbd87 | 2f787cd1 |
|---|---|---|
| `sweep`, seed 1: times the perfect dispatcher's 44.1 s | 1.098, 1.087, 1.088 | 1.084, 1.103, 1.093 |
| `pool-rate --machines 8`: jobs a second | 5,400, 4,737, 3,884 | 4,233, 3,414, 5,506 |
| Its members' CPU seconds, with their tasks | 155, 160, 250 | 237, 318, 127 |
| Its host's | 6.9, 7.1, 7.7 | 7.9, 8.1, 7.1 |

The second build adds the changes against [starved threads](starved-threads.md). Its median rate is 11% lower, but within the first's range, so three runs do not tell them apart.

## The rate of trivial jobs
Earlier, at 602fad48, on an idle machine of 32 cores and without link-time optimisation, 50,000 jobs gave these, in one run each:

| Members of 4 slots | Round trip | Jobs a second | Receipts a second, over the first half |
|---|---|---|---|
| 50 | None | 4,591 | |
| 50 | 40 ms | Cut short | 4,600 |
| 8 | 40 ms | 3,573 | 4,700 |

The first guess was the choice of a member, which looks at all 50 twice for each job. It is 5% of the pool's thread. Results followed
their receipts closely, whatever the number of members, which pointed at the client: it kept at most 1,024 requests unanswered.
The window now grows to 4,096 while a sweep waits for it. It starts at 1,024, and returns there after an outage, so a flood begins as before.

A gain is likely, but its size is not established: five of the six idle runs beat 3,573, but that was one run, and they range from 3,414 to 5,506.
At a load of 100, `pool-rate` gave 1,300. With 15,000 jobs on 4 members, on tmpfs at a load of 170 to 215, the receipts took 3.4, 3.7 and 3.3 s, against 8.0, 3.6 and 5.3 in turn.
The members lacked cores, and the rates were 1,596, 1,552 and 2,937 a second, against 1,480, 2,769 and 2,082.

Two costs remain, one after the other. The client signs and saves the whole sweep before it sends any, at 30 µs a job.
The pool is one thread, and its host uses 137 to 162 µs a job. Together they allow 5,200 to 6,000 a second, which only the two best runs reach.
That thread's profile is flat: 12 to 25% for signatures, 7% for copies, 5% for hashes and 5% for allocation.
Members used 2.5 to 6.4 ms a job with the task's process, against about 2 ms earlier. That is 13 to 32 cores at the goal.
The more they used, the slower the run, so they probably bind the slow ones. Why their cost varies so much is not known.

## The sweep
A member held its slots, and 1.5 times what they get through in one delay, rounded. For jobs of 0.9 s and a delay of 0.2 s, that is nothing ahead
on one slot, and one job on four. Jobs end at random, so it now holds the expected number and two standard deviations more.

These are `sweep --machines 15 --jobs 2000`, with seeds 11 to 13. The three rules ran at the same time, at a load of 140 to 190 on 32 cores.
The model is a throwaway simulation of the rules alone, on 50 machines.

| Held ahead, where *x* jobs are expected to end | Times the perfect dispatcher's | Model |
|---|---|---|
| None | | 1.286 |
| 1.5*x* | 1.157, 1.169, 1.175 | 1.095 |
| ***x* + 2√*x*** | 1.142, 1.148, 1.161 | 1.082 |
| The same, and asked back in a third of the time | 1.159, 1.149, 1.186 | 1.082 |
| *x* + 5√*x* | | 1.077 |

With 50 members, the crowded machine gave 1.29, and at a load of 120, with seeds 1 to 3, 1.27, 1.23 and 1.23.
tmpfs did not help: at a load of 110 to 210, that gave 1.33, 1.34 and 1.30, and with power cuts 1.29 and 1.31.
The idle machine's 1.08 to 1.10 puts that miss down to the load, not the number of members, and is close to the model's 1.082. Power cuts and the peers have run only on the crowded machine.

The price is that a dead member keeps one or two more jobs waiting. Holding still more gains nothing, because a queued job waits for the commit
of its start, with its slot idle: a round trip and a sync, or 6% of such a job on a quiet disk. Starting it ahead would hide that,
but a power cut would then interrupt more jobs that never ran, so that stays for jobs of under 250 ms.

## One job
A job on a named worker takes four round trips: there, the commit of its start, that of its end, and back. A pool adds four: to the member, back,
and its own two commits. Their syncs make that 4.4, so no tuning meets the goal. Neither way to save one was built:

- The child could leave while the pool commits it. A pool that then crashed would give the job to a second member.
- The member could send a small result before its own commit, since the pool commits it too. After a crash it might then sign a second outcome for
  that child, which no party does today. This looks possible, but needs a model first.

## What went wrong in measuring
Enrolling 50 machines one by one at 40 ms takes a minute, which used up the time limit of the first runs on the idle machine. The lab now enrols them before it adds the delay. With the coordinator off meanwhile, that took 210 s, and with it on, 8 s.

At a load of over 200, HyperQueue took 314 s and started 238 jobs twice, with no fault injected. PyPI's package runs all 50 workers in one process, whose time went
to copying and freeing its page tables for each task. That says little about HyperQueue on real machines.
