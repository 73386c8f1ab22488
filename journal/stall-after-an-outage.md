# Why a journal stalled after an outage

`flood --crash-hot` lets no journal wait 1 s for a commit. [The last entry](rush.md#the-stall-after-an-outage) left the cause open.

## How we looked
A temporary build logged each worker's calls and replies around any wait of over 350 ms, how late each node's threads ran, and the
kernel's count of time spent waiting for a core. It ran with `--history 3000 --outage-s 2`, without link-time optimization, on an otherwise idle
guest with 32 vCPUs and Linux 7.3.

- **A round trip to a mirror took 200 to 500 ms.** Between 100 and 200 threads were runnable. A mirror's one thread ran 15% of the time, waited for a core
  for 60%, and was behind by up to a second. Syncs seldom took 100 ms.
- **A node's death cost four or five round trips.** The witness was sent an entry only after a holder's second timeout. A worker changes link twice when it
  loses a node, and each change gave the dead holder a new hearing. So one mirror had the entry, one was dead, and one that was well was never asked.

## Options
Each cell gives every run. Rows in one group ran in turn on one guest, and each group has later code than the one above.

| Change | Longest stall, ms | Waits of over 350 ms |
|---|---|---|
| None | 1,904, 1,520, 803, 1,110, 1,071, 882 | 4,479, 3,318, 1,382, 1,866, 1,851, 1,694 |
| | | |
| The witness stands in at the first doubt | 1,480, 875, 850 | 5,331, 1,465, 1,861 |
| That, and a sweep's shims ask for slices of 100 ms | 897, 1,025, timed out | 1,409, 1,845, 13,551 |
| | | |
| Nodes at `nice -10` | 492, 966, 1,658 | 457, 689, 578 |
| **The witness and `nice -10`** (377187d) | 489, 488, 258 | 436, 439, 339 |

Neither is enough alone. The priority removes two thirds of the long waits, and the witness cuts short those that remain. The last group also has
[the later changes to the rush](what-binds-the-flood.md), so the priority's own share is not certain. The first run on a new guest was the worst in the first two groups, so the third touched 42 GiB of memory beforehand.
The host withheld 263 vCPU-seconds from the run that timed out, and at most 92 from any other.

**A wrong guess.** A task that ends within its first slice hardly feels its `nice 10`, so we had the shim ask for long slices, which Linux 6.12 serves
later. Shims waited 60% longer for a core, and workers and nodes no less.

## The full test
**It still fails, in 2 runs of 17.** These are `flood --crash-hot --history 30000` at a282973, one after another, built and warmed as the last group was.
Twenty were meant, and the machine's time ran out.

Longest stall, ms: 731, **1,046**, **1,120**, 629, 450, 518, 718, 468, 688, 694, 628, 439, 615, 490, 955, 576, 536.

Nothing else failed. The two failures were not traced. The host withheld 33 and 61 vCPU-seconds in them, and up to 144 in passes, so it is no excuse.
In the short form, most of the longest waits that remain show a worker sending dozens of datagrams again after a loss or a node's death.

Newcomers' receipts had a p99 of 1.4 to 7.7 s, and over 2 s in 13 runs. With `--crash-hot` that includes their worker's restart, and is not judged.
The form that judges it was not run. The last job ended 9 to 20 s after the p99, which we did not trace either.

## The price
- A doubt that was only a delay sends an entry's results to a third mirror. That was not measured on separate machines.
- A node can raise its priority only as root or with `LimitNICE`, which its unit sets. The lab ran as root. Without that right, expect the second group's first row.

## What the test does not see
It asks each worker for its status, so it misses a worker whose loop is blocked. The busiest worker's was, for 0.9 to 2.5 s, about once a run. Most of those
came just after its restart, when it replays its journal. We did not trace the others.
