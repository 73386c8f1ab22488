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
