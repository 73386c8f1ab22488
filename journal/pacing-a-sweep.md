# Pacing a sweep's commits

**Problem.** In `sealrun-lab bench --nodes 3 --jobs 100000`, a worker's own process took 0.8 to 0.9 ms of CPU for a job, and the busiest worker ran
its last jobs alone while most cores idled. In a scaled flood, 27 crashes interrupted 3,321 jobs. And after a short hang of the relay, a colleague's job
waited far longer behind a sweep than under 0.5.0.

## Where a worker's time goes

This is one profile of the worker's loop at 46fe29b6, with `--jobs 30000 --workers 75 --users 2700` on 12 shared cores. The stacks of a third of the
samples could not be followed to the loop, so each share is a lower bound.

| Part | Share of the loop, % | Paid for each |
|---|---|---|
| Opening a session: X-Wing and a signature | 18 | User and worker, or 0.21 times a job |
| Making, signing and sending entries, and the mirrors' replies | 16 | Commit |
| Checking and admitting a request | 10 | Job |
| Starting, of which 2 is measuring the disk | 9 | Job |
| Ending | 5 | Job |
| Sockets and replies to clients | 7 | Datagram |
| Saying on a card what holds the queue up | 3 | Session |

No function of ours has 2%. The busiest worker took 0.27 ms for a job, and one of the idlest over 1 ms, for the same code. So the cost is in
what few jobs share: sessions, commits, and wake-ups with cold caches. The loop woke 0.7 to 1.9 times for a job.

Three suspects cost nothing that showed. `unpin_unused_sheet` scans lazily, `pinned_task` builds a task only where the pin differs, and only a job of a
sheet has a pin's name to hash.

## What changed

1. **One hang no longer spaces commits out.** The gap followed the latest commit, so a hang of 1.2 s made it 250 ms. Half a second of the sweep was
   then started ahead, and the colleague waited for all of that. The gap now needs both the average and the latest commit to be late.
2. **Starts ahead follow the slots' real pace.** They followed the task's run time, which leaves out its folders and most of its wait for a core. So a
   crowded worker started many times more than it needed. The pace is now the time between ends, while a launch is waiting.
3. **On a crowded machine, up to 32 jobs share a commit**, which waits for 200 ms at most. Once commits had [priority](what-a-start-costs.md) they were
   seldom late, and so came every 25 ms, however few jobs had ended. By itself, change 2 makes that worse. Quick slots and a machine with free cores keep the 25 ms.
4. **A deep queue gives way less.** Its wait for a core is divided by the square of its depth, and no longer by the depth, if its commits have priority.
5. **A round of small starts measures the disk once**, and not for each job. That was not timed by itself.

| The colleague's instant job, s | During the sweep | After each of three hangs |
|---|---|---|
| Before | 0.50, 0.52, 0.38 | 0.87, 3.41, 0.60 |
| With change 1 | 0.42, 0.36, 0.34 | 0.38, 0.30, 0.47 |
| With all five | 0.60, 0.47, 0.50 | 0.57, 0.53, 0.41 |
| 0.5.0 | 0.51, 0.39, 0.44 | 0.44, 0.19, 0.35 |

Those ran at a load of 50 to 100 on 32 cores, and all but 0.5.0 as debug builds.

## What was tried

[A patch](pacing-a-sweep.patch) has the switches. Each row is one run of the full benchmark on an idle guest with 32 vCPUs, without link-time optimisation,
and all have changes 1 and 5. The shims still shared one part of the disk, so their CPU varied from 1.0 to 3.7 ms between runs, and hides small differences.
A *floor* has jobs give way on a crowded machine even while commits are punctual. *Graded* lowers a task's priority less, the deeper its queue is.

| Variant | Commits for 100 jobs | The loop, µs a job | All CPU, ms | Result: median, p99, s | Receipt p99, s | The busiest worker's jobs a second, in the fifth second |
|---|---|---|---|---|---|---|
| Neither 2 nor 3 | 21; 21 | 763; 681 | 5.1; 4.5 | 11.1, 23.0; 10.6, 19.4 | 7.6; 5.0 | Under 100; 100 |
| 2 alone | 27 | 794 | 5.8 | 12.7, 24.9 | 3.4 | 100 |
| 2, and a gap of 200 ms, as in the rest | 12 | 603 | 4.2 | 9.3, 18.7 | 4.8 | Under 100 |
| No giving way | 12 | 516 | 3.8 | 8.0, 17.0 | **9.8** | 100 |
| That, with a gap of 100 ms | 10 | 493 | 3.6 | 6.9, 16.5 | **8.8** | 100 |
| No giving way, graded from `nice 10` | 11 | 519 | 4.4 | 8.7, 18.3 | **11.5** | 400 |
| No giving way, graded from `nice 19` | 12 | 542 | 3.9 | 8.4, 17.8 | **9.8** | 100 |
| A floor of 100 ms, over the depth | 17 | 851 | 7.4 | 14.9, 30.3 | 7.0 | 100 |
| A floor of 100 ms, over its square | 14 | 649 | 4.7 | 9.3, 17.9 | 3.5 | 900 |
| A floor of 500 ms, over its square | 22 | 817 | 6.3 | 11.3, 23.1 | 4.6 | 1,100 |
| A floor of 200 ms, over its cube, and graded | 17 | 759 | 4.7 | 9.4, 16.6 | 6.3 | 1,000 |

- **Giving way stays.** Without it a job is cheapest, but receipts take twice as long, probably because tasks then starve the clients on the same machine.
- **A wrong guess:** that a task's priority would let the busiest worker go first. It hardly did, perhaps because its shims still compete as equals.
- **A floor** does let it go first, but every other job then sleeps and looks again, and the CPU that this costs takes the gain away. We kept only its square.

## As built

This is fa653ebb with a switch that turns changes 1 to 4 off. The two forms took turns on one idle guest with 32 vCPUs, as root and without link-time optimisation.
Its shims and clients are cheaper than those above.

| | Off | On |
|---|---|---|
| `bench --nodes 3 --jobs 100000`: results at p99, s | 16.0, 17.9, 17.4 | **13.8, 14.8, 14.2** |
| Their median, s | 8.9, 9.9, 9.5 | 8.5, 8.6, 7.8 |
| Receipts at p99, s | 4.7, 3.7, 5.3 | 4.4, 4.7, 3.8 |
| All CPU for a job, ms | 3.79, 3.95, 4.09 | 3.65, 3.67, 3.71 |
| The worker's loop, µs a job | 590, 592, 632 | 578, 577, 579 |
| Commits for 100 jobs | 14, 15, 16 | 14, 15, 15 |
| `pool-rate --machines 8`, jobs a second, one run | 5,401 | 5,378 |

**The gain is the busiest worker's shorter tail.** Commits are no fewer: change 3 only makes up for change 2. The worker's process still takes about 0.7 ms for a job, against
a goal of 0.3. The cores now bind: at 3.7 ms a job, 32 of them need 11.5 s.

**The flood is not mended.** `flood --crash-hot --history 30000` ran once without the right to raise priority, and **failed with a stall of 3,722 ms**, in which a worker did not answer for its status.
Newcomers' receipts had a p99 of 8.9 s, and 88 crashes interrupted 2,309 jobs. Nothing ran beside it for comparison, so the cause is not known. Change 4 applied to every worker then, and is a suspect.
It is now limited to workers whose commits have priority, which has not been timed. The one run with that right was cut off by our limit of 170 s, before its verdict.

**Pools were only measured.** Before changes 2 to 5, on a busy machine, `sweep --machines 10 --harm none` took 1.23 times a perfect dispatcher's time for 8,000 jobs from 20 ms,
and 1.13 times for 2,000 from 100 ms, in one run each. The lab has no scenario with several users' sweeps.
