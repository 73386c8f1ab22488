# Starts without a semaphore

**Problem.** In 0.4.0 an account's shims [took turns](bugs/journal-stalls-in-the-flood.md) on a semaphore, so that a flood on a host with 500
workers left cores for the journals. Every workstation paid for that. One worker with 4 slots on 4 cores of a busy machine ran 1,952 trivial jobs a second
with it, and 4,595 without.

**The design.** A worker whose commit takes 100 ms more than twice its quickest halves its starts for the next round of commits, and
adds half again after each timely one. It needs nothing shared, and never limits how many jobs run. Shims also ask ext4 to spread jobs' folders, since
a profile had shown a third of the machine in their `mkdir`. Neither change has been measured by itself.

**It has not yet passed.** These are all its runs of `sealrun-lab flood --crash-hot --history 30000 --timeout 280`, without link-time
optimization, on a guest with 32 vCPUs whose host was busy.

| Verdict | Longest stall, ms | A job's end at p99, s | CPU used, s | Withheld by the host, vCPU-seconds |
|---|---|---|---|---|
| Timed out | | | 2,899 | 2,263 |
| Timed out while checking | | | 3,230 | 1,898 |
| Failed | **1,134** | 158 | 3,270 | 1,580 |

The semaphore was not run on that guest. On others it failed with 280 vCPU-seconds withheld and timed out with 2,395, so these runs do not say which is
better. Its p99 on a quiet host was 79 s. Here two thirds of the cores' time went unused or withheld, so the throttle may be too eager: it takes a lost
message or a stolen core for crowding, and never allows a quiet worker more than one start after that.

**Decision.** The semaphore stays until the flood passes five times in a row without it.
[starts-without-a-semaphore.patch](starts-without-a-semaphore.patch) has the code that was tried. Its throttle has no mutant yet.

## With cheaper jobs, and no throttle

We tried again after [a fault that made jobs dear](bugs/workers-that-start-together-cover-each-other.md) was mended. These are all the runs of
`sealrun-lab flood --crash-hot --history 30000`, without link-time optimization, on two guests with 32 vCPUs. On the first, `perf` sampled 8 s of each drain. **All five failed.**

| Guest | Semaphore | Folders spread | Longest stall, ms | When, s after the outage | A job's end at p99, s | Withheld, vCPU-seconds |
|---|---|---|---|---|---|---|
| 1 | No | Yes | 2,841 | 27 | 49 | 11 |
| 1 | No | Yes | 4,416 | 24 | 67 | 312 |
| 1 | Yes | Yes | 1,556 | 3.6 | 128 | 881 |
| 2 | Yes | No | 1,261 | 3.6 | 82 | 18 |
| 2 | Yes | No | 1,515 | 3.2 | 81 | 16 |

- **Cheaper jobs are not enough.** Without the semaphore, 211 and 384 threads were runnable. In the first run `mkdir` was only 8% of the machine, and shims 30%.
- **With the semaphore, the longest stall comes just after the relay's return,** even on a quiet host. All clients reconnect then, so that rush is the
  first suspect. It was not traced, and the code before that day's changes was not run, so we do not know when it began.
- **The semaphore is probably dear.** One run of `bench --nodes 3 --jobs 100000` with spread folders and no semaphore had a p99 of 16.9 s and 2.2 ms a job in workers
  and tasks. The run before it, with neither change, had 26.7 s and 3.2 ms.
- **Spreading the folders stays out.** Its only flood by itself timed out, on the busy host. In a C loop on a busy machine, 8,000 workspaces took 3.6 to 4.9 s of CPU with it, and
  3.2 to 5.2 without. It also has ext4 compare all its groups of inodes for each job, which was 1.3% of the samples in the first run above, and would grow with the disk.

The semaphore stayed until [the stalls were traced](where-a-late-commit-waits.md). The patch predates later changes to the shim and to commits, and needs merging by hand.
