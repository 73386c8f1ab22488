# A journal stalls for over a second in the flood (open)

**Found by** the developers. A model that timed the fixes of 0.4.0 found it worse.

**How it shows.** `sealrun-lab flood --crash-hot --history 30000` failed one run of three in 0.3.0, and all six of later code without the fix,
with stalls of 1.5 to 7.0 s. [The figures](../what-the-fixes-cost.md) have the rest.

**A first profile,** from `perf` over 20 s of the drain at 00919b02, on ext4 without a journal and mounted with `discard`. Shims took
54% of the machine, at the workers' own priority, and 36% was their `mkdir` of the
[new folders for every job](../a-workspace-for-each-job.md). Such a file system passes over every recently deleted inode
when it picks a new one (`recently_deleted`), under a lock of the whole device, on which a fifth of the machine spun. Each
`rmdir` also waits for a discard. Other work ran beside that profile, and its stall was 11.8 s.

**Tried first,** at 310bd89f without link-time optimization, with `--outage-s 10`, on an idle guest with 32 vCPUs. Cells give every run.

| Variant | Longest stall, ms | A job's end at p99, s |
|---|---|---|
| No change | 2,271, 2,555 | 72, 81 |
| Shims at `nice 10` | 1,272, 2,369 | 80, 64 |
| Shims and their tasks under `SCHED_IDLE` | 1,100, 660 | 104, 116 |
| Data on a journalled ext4, in a loop file | 1,520 | 175 |
| That, and `SCHED_IDLE` | 1,010 | 184 |

None passes with slack, so none was kept. A task cannot leave `SCHED_IDLE` without privileges either, and would starve
beside any other work. With a journal the disk is the limit, so the scan for inodes is not the only cause. The folders stay,
since without them one job's file could end up in another's signed result.

## The cause

The folders make it worse, but a stall is a wait for a core. With the folders used again, which is unsafe and was only a diagnosis, the test
still failed. Up to 700 threads were runnable and 1,500 blocked, while a probe's `fdatasync` on the same disk never took over 200 ms. Nothing
limited how many of 2,000 shims worked at once. A mirror is one busy thread, and got the same share as each of them. That last step is
[an earlier trace's](../stall-after-an-outage.md), and we did not repeat it.

## The fix

An account's shims take turns, with one turn for every two cores (`crates/runner/src/os/turns.rs`). A turn lasts from before the claim until
the empty folders are removed, or until the task has run for 10 ms. After 2 s a job starts without one. The wait counts in the job's run time
as the scheduler sees it, so a crowded worker should stop committing starts ahead that it would only take back. We did not count those.

Nothing but timing depends on it. A job that waits has no claim, so it can be cancelled, recalled or handed back like any offer.

## Every run

All are without link-time optimization, on guests with 32 vCPUs that ran nothing else. Nodes had no right to `nice -10` unless the row says
so. Each table is one guest, with its rows in the order in which they ran. "Withheld" is the share of the drain's CPU time that the host took.

With `--jobs 150000 --history 5000 --outage-s 5`. Here a shim also waited for offers that had been withdrawn, which wasted turns.

| Turns | Held until | For | Longest stall, ms | A job's end at p99, s | Withheld, % |
|---|---|---|---|---|---|
| 16 | The end, or 50 ms | Jobs started ahead | **1,495** | 41 | 0 |
| No limit | | | **2,920** | 27 | 0 |
| 16 | The end, or 50 ms | All | 862 | 45 | 0 |
| 4 | The spawn | All | 633 | 130 | 0 |
| No limit, and folders used again | | | **1,703** | 15 | 0 |
| 8 | The end, or 50 ms | All | 646 | 99 | 0 |
| 4 | The spawn | Jobs started ahead | 606 | 87 | 0 |

With `--jobs 100000 --history 2000 --outage-s 3`. A turn that ends at the spawn lets the removals pile up, unless there are very few turns.

| Turns | Held until | For | The wait counts as run time | Longest stall, ms | p99, s | Withheld, % |
|---|---|---|---|---|---|---|
| 8 | The spawn | All | Yes | **1,632** | 48 | 15 |
| 8 | The spawn | All | No | **5,446** | 25 | 5 |
| 16 (chosen) | The end, or 10 ms | All | Yes | 625 | 27 | 0 |
| 8 | The spawn | Jobs started ahead | No | **3,031** | 26 | 5 |
| 4 | The spawn | All | Yes | 966 | 82 | 17 |
| 16 | The spawn | All | Yes | **1,872** | 19 | 1 |

The fix, in the full test:

| Longest stall, ms | p99, s | Withheld in the whole run, vCPU-seconds |
|---|---|---|
| **No verdict**: we had given the lab 330 s, and it timed out | | 2,395 |
| **1,410** | 107 | 280 |

The full test with `--outage-s 10`, in a build that also counted long waits:

| Variant | Longest stall, ms | Polls that saw a wait of 600 ms | p99, s | A newcomer's receipt at p99, s | Withheld, vCPU-seconds |
|---|---|---|---|---|---|
| The fix | 641 | 7 | 79 | 6.1 | 17 |
| The fix, with `nice -10` | 643 | 5 | 82 | 1.1 | 17 |
| No turns | **10,058** | 17,627 | 76 | 21.3 | 111 |
| One turn for every three cores | 858 | 21 | 191 | 1.6 | 929 |

The full test at 89626f29, in a release build with link-time optimization, passed three times of three. Its stalls were 452, 412 and 420 ms,
while the host withheld 140, 27 and 31 vCPU-seconds from runs that also held other steps. 0.3.0 [ran in turn with it](../what-the-fixes-cost.md#at-89626f29), and failed once.

## What it costs

- A flood's p99 was 79 s against 76 s in the last table. The first table's limits cost 1.5 to 5 times.
  In `sealrun-lab bench`, 89626f29 has 0.29 of 0.3.0's throughput, and f9465389, before the turns, had 0.46. Other fixes lie between them too.
- Jobs of over 10 ms start at about 50 a second for each core at most, until the 2 s run out. That is reckoned, and was not measured.
- If frozen shims or a hung disk hold every turn, each job of the account's other workers starts 2 s late. Another program can do that on purpose.
- The semaphore stays until the machine restarts. Workers of different accounts or containers do not limit each other.

## Still open: tried, and not wholly mended

The test failed once with the fix, while the host withheld 6% of the CPU. In that run and in the last table's three passes, the longest stall
came with one mirror unreachable, as after the lab kills a node. Commits then need both other mirrors, over links that lose 1%. Those waits were not traced.
The same holds for the three passes at 89626f29, in one of which two mirrors were unreachable. Those runs do not show that a host as busy would now pass.
Ten runs in a row, the 20-minute outage and the form without `--crash-hot` were not run.

Later code [failed twice of twice on a quiet host](../starts-without-a-semaphore.md#with-cheaper-jobs-and-no-throttle), with stalls of 1.3 and 1.5 s just after the relay came back.

Those were [traced and mended](../stalls-in-the-flood.md), with two other causes. With a patch to the turns as well, the stricter test had stalls of 1,101 and 633 ms, and of
1,118 ms without `--crash-hot`. So this stays open.

The semaphore has [since gone](../where-a-late-commit-waits.md). On the branch that removed it, the test passed three times of three, with stalls of 649, 928 and
634 ms. [Starved threads](../starved-threads.md) were mended next, and with two more changes that are not in the product it passed four times of five. This stays open until it has passed five times in a row.

**Tests.** `a_workers_call_passes_clients_questions_and_all_are_answered` shows a mirror's order. `testing/regressions/core/journal-stalls-in-the-flood.py`
is the flood, and stays among the expected failures. It needs the whole machine, so CI counts it as skipped.
