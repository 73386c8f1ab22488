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

## The second trace
The same short form, with each turn of a worker's loop timed, and its time split into running and waiting for a core.

- **A mirror's replies waited behind clients' calls.** In a rush, and while the mirror link is down, they come by the serving link. A busy worker's
  turn took 50 to 400 ms, of which that link got 2. So one holder seemed hundreds of milliseconds behind the other. Replies now pass the calls (8478132).
- **The witness stood in for delays that it could not help.** Both holders timed out together when the delay was the line's, or the worker's own, and
  megabytes then joined the same queue. A holder is now judged against the other, in one place (ff4fad4). All waiting replies are read before any timeout (e99b2bc).
- **A resend carried results that were already committed.** One flight of 29 kB to the witness was sent again as 800 kB (efab2f3, e70b1c0).
- **The loop was starved, and not blocked.** In one turn of 541 ms it ran for 21, sealing replies. That now stops after 2 ms (1c9e286). The replay after a
  restart is still one turn: 0.3 to 0.5 s of CPU, which took 0.4 to 0.9 s.

| Change | Longest stall, ms | Waits of over 700 ms, seen from inside |
|---|---|---|
| None | 493, 463, 788 | 6, 6, 8 |
| efab2f3, and a probe after each stand-in; in turn with the first row | 539, 518, 673 | 4, 5, 5 |
| And ff4fad4, e99b2bc and 8478132, which were not measured apart | 458, 453, 512 | 1, 1, 12 |
| The same, in turn, where nodes may not raise their priority | **1,954**, 887, **1,033** | 554, 62, 116 |

The host withheld 89 vCPU-seconds from the run with 12. **Without the right to `nice -10`, the test fails** on one machine, since a mirror then answers up to a second late.

**Wrong guesses.** We took the resends for the cause, and removing them gained nothing alone. We also expected fewer copies on separate machines. There the
two holders are reached by different links, and the witness stood in for 10 to 20% of the bytes, which is more than before.

## The full test, again
**It failed 1 run of 14.** These are `flood --crash-hot --history 30000` at bf9b6d9, as a release build and as root, one after another. Twenty were meant, and time ran out.

Longest stall, ms: **5,614**, 446, 450, 436, 449, 440, 620, 435, 495, 602, 469, 580, 668, 543. Two runs at 5216667 gave 267 and 764.

The failure was the first run on a new guest, and was not traced. The host withheld 534 vCPU-seconds from it, and at most 103 from any other of the 14. All three mirrors were answering.
Newcomers' receipts had a p99 of 8.7 s in that run, and of 0.8 to 2.7 s in the others.
