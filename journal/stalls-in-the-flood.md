# What a commit waits for in the flood

**Problem.** `sealrun-lab flood --crash-hot --history 30000` stalled a journal of ddc48bfc for 1,111, 1,017 and 1,597 ms, against a limit of 1,000.
In turn with it, 0.4.0 had 473, 244 and 453. **Three causes are mended, and the test still fails.** Nothing was bisected.

The mend of a fourth is only [a patch](stalls-in-the-flood.patch). It is a timer with no test of its effect, and it did not reach the limit.
The product has 1 to 3, and is no better for them. Three runs of each, in turn on one quiet guest:

| | ddc48bfc, whose test misses blocked loops | fbffb388 |
|---|---|---|
| Longest stall, ms | 1,563, 1,183, 1,175 | 2,367, 1,687, 1,530 |
| Slowest status, ms | 2,157, 1,815, 940 | 2,367, 1,687, 1,530 |
| A job's end at p99, s | 70, 69, 74 | 81, 74, 80 |
| A node's peak memory, MiB | 102, 108, 113 | 188, 189, 190 |
| The clients' peak memory, MiB | 138, 137, 134 | 305, 304, 318 |

Each of fbffb388's stalls equals its slowest status, and one came during the outage. That points to a worker's own loop. The growth of memory is not traced.

A temporary build logged each call to a mirror at every hop, and each long turn of a worker's loop with its wait for a core. Figures "from inside" are
that build's, and leave out the first 1.2 s. All runs are without link-time optimization, on guests with 32 vCPUs. "Withheld" is the vCPU-seconds that
the host took during a run. The guests' kernel has `sched_vcpu_pack=15` and `sched_leap_ms=250`. About 15% of their time was idle while threads waited, and
many waits were near 250 ms, so other kernels may differ.

## Causes

1. **A mirror took workers' calls in line with clients' questions**, and read and verified a policy for each question. In one short run on a shared machine, the longest
   wait was 1,688 ms, and the eight longest began 1.4 to 2.6 s after the relay's return. In the 100 longest, a call waited 570 ms on average for its mirror to read it.
   Clients' messages now wait in a `Siding`, and get 2 ms between workers' batches. Verified policies are remembered by the place of their entries.
2. **Each card looked at every queued job and user**, on the loop that commits. It now looks at the jobs under way and the next 64 users.
3. **A worker's siding held only 4 MiB.** The busiest worker's filled, and mirrors' replies waited behind it, once for 7.4 s. It now holds 32 MiB, which no traced run filled.
   Senders take turns in it, since it takes over from the relay's fair queue.
4. **A busy machine undid the shims' turns.** A task gave its turn up after 10 ms even if it had had no core, and a job went without one after 2 s even if the line
   was moving. Workers then ran for 10 ms and waited for 800. Both limits now stretch, turns pause while the machine is crowded, and a shim yields after each job.
   That the two limits feed the overload is reasoned: we did not count how often each was met.

The test now also counts the wait for a worker's status, so a blocked loop is a stall. That wait includes any delay of the lab's own.

## Options for the shims

Each row is one run with `--history 3000 --outage-s 4`, stopped soon after the first node's restart, which comes at a quarter of the jobs. All have 1 and 2.
Each group is one guest. The second has 3, the stretched limits and the yield as built, but no pause.

| Variant | Longest wait from inside, ms | Waits over 700 ms | First quarter, s | Withheld |
|---|---|---|---|---|
| Nothing more | 4,457 | 491 | 25 | 25 |
| A yield after jobs that started ahead | 3,448 | 278 | 29 | 20 |
| No `nice 10` | 1,892 | 101 | 27 | 9 |
| That, 32 MiB, turns of 200 ms and waits of 10 s | 1,314 | 29 | 32 | 31 |
| That, with 10 turns in place of 16 | 2,122 | 4 | 35 | 51 |
| Those limits with `nice 10` and a yield after every job | Lost to a race in our script | | | 15 |
| | | | | |
| 16 turns | 2,591 | 946 | 37 | 179 |
| 8 turns | 1,088 | 5 | 53 | 117 |
| 8 turns, no `nice 10` | 997 | 8 | 54 | 84 |
| 16 turns, no `nice 10` | 2,878 | 78 | 29 | 24 |

Only starting fewer jobs helped for certain. Fewer turns would also slow a machine with cores to spare, and a fixed 200 ms would limit how many sleeping tasks run. Hence the pause.

**A wrong hope.** On one core, six processes spawned short tasks beside a thread that wanted 4 ms. Its longest turns in four runs were 219 to 249 ms, or 12 to 2,476 if the tasks
took `nice 10`, and 9 to 12 if their parents yielded. The flood showed no such gain from the yield alone.

## The full test

| Code | Longest stall, ms | Slowest status, ms | A job's end at p99, s | A newcomer's receipt and cancel at p99, s | Withheld |
|---|---|---|---|---|---|
| 03744e01, whose test misses blocked loops | **1,545** | 2,197 | 80 | 6.7, 3.4 | 50 |
| With 1 and 2 | **2,060** | 1,932 | 75 | 7.2, 5.1 | 13 |
| The same, traced | **2,264** | 1,604 | 73 | 5.1, 2.3 | 8 |
| | | | | | |
| With all four | **1,101** | 948 | 138 | 2.0, 1.6 | 180 |
| Again | 633 | 802 | 122 | 1.8, 1.3 | 54 |
| Again, without `--crash-hot` | **1,118** | 1,118 | 141 | 1.7, 1.3 | 353 |

The slowest status includes workers that are starting, which are not judged. Of the last two failures, one came with a mirror unreachable, and the other was the busiest worker's
silence 10 s after the relay's return. Neither was traced.

With all four, `transfer` (F3) passed at full size in 138 s, at 1.015 bytes a byte. We had ended an earlier run of it after 100 s.

## Cost

- **With the patch, the one-machine flood's p99 is 122 to 141 s, against 73 to 80.** The slower runs also had the busier host.
- With it, a job waits up to 30 ms more on a crowded machine, and up to 10 s for its turn. A worker or a mirror may hold 32 MiB of waiting messages.
- A worker's `waiting_for` misses a job that is held up behind 64 other users, until their turns have passed.

## What is left

With 8 turns, the busiest worker still waited up to 700 ms for a core during the logins, and a node's death cost up to 850 ms. Logins share a node's threads with its routing: in one
run, mirrors' replies waited 200 to 340 ms for those threads. A siding that fills still holds up what is behind it.

We then tried workers at `nice -10`, and tasks without `nice 10`, in a traced build. All six runs timed out, with restarted workers silent for up to 30 s, even the one
that had neither change. The untraced program finished the flood, so the tracing was probably at fault: it left a file beside each worker's folder. That says nothing about priorities.
