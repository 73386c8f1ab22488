# Sweeps without turns, and fewer recalls

**Problem.** In the flood, 0.18 to 1.0 starts for each job were taken back and made again. Turns between workers cost
13% of the CPU, and stayed only because F1 failed without them. A hang of the relay made a colleague wait behind a
sweep, and a power cut cost a rest of 4 s.

Each change was switched off alone in one build. **The machine was shared with builds, at load averages of 27 to 170.**
Counts can be trusted, and small differences in time cannot. Every run of that build is shown.

## Recalls

`sealrun-lab site --realistic --zipf 0.7 --workers 12 --users 40 --jobs 4000 --rtt-ms 800`, where the long line stands in
for a busy relay.

| | Starts taken back | Entries | Added wait, p50, s | p99, s |
|---|---|---|---|---|
| All changes | 16, 129 | 448, 475 | 6.2, 6.3 | 7.1, 7.0 |
| Starts that await their commit are recalled too | 2,385, 3,739 | 511, 514 | 6.7, 7.1 | 7.8, 8.7 |
| An idle worker starts nothing ahead | 16, 199 | 490, 499 | 6.4, 6.3 | 7.2, 8.6 |
| One hang moves the average commit time | 16, 411 | 466, 452 | 6.1, 5.9 | 7.1, 7.0 |

One long job was enough for a recall, although the other slots only awaited a commit. Now a launch must be waiting for a
slot. A recall also waits two commits longer, since it costs one: debug builds gave a p99 of 7.2 and 12.4 s without that,
and 6.8 and 7.3 s with it.

Ignoring one slow round of commits gains nothing in a flood. It is for the colleague, whose instant job now takes 0.24 to
0.51 s after a hang of 1.2 s, and 0.27 to 0.49 s at other times.

## Turns

F1 failed without turns because 2,000 tasks had the same claim on the cores as the threads that answer and commit. So the
jobs that were started ahead, which are short and spend no reagent, now run at a lower priority.

`sealrun-lab flood --jobs 60000 --workers 120 --users 1000 --drivers 6 --history 2000 --outage-s 3`, on 8 of the cores.
That is a quarter of F1 on a quarter of the machine.

| | Longest stall, ms | A newcomer's receipt, p99, ms | Cancel, p99, ms | Verdict |
|---|---|---|---|---|
| Turns, in an earlier build | 1,545 | 4,355 | 2,936 | fail |
| Neither | 1,763 | 6,931 | 5,388 | fail |
| `nice 19` | 570 | 1,125 | 439 | pass |
| **`nice 10`**, in a later build | 494, 863 | 808, 1,286 | 409, 818 | pass, pass |

Turns are at a disadvantage here, since they steer by the idle time of the whole machine.

**Wrong guess.** `nice 19` was built first. Beside other programs its jobs looked long, so 1.2 starts a job were taken
back, and a colleague's instant job once took 1.9 s.

## CPU

`sealrun-lab bench --nodes 3 --workers 100 --users 300 --jobs 9000 --zipf 0.7 --drivers 4`.

| | Workers and tasks, ms a job |
|---|---|
| An earlier build, with turns and none of these changes | 1.65, 1.67, 1.69 |
| All changes | 1.43, 1.56, 1.68 |
| Shims start cold | 1.56, 1.70, 2.14 |
| The log is written line by line | 1.44, 1.84, 2.11 |
| No lower priority | 1.55, 1.60, 2.07 |

The ranges overlap, so no single gain is shown. A warm shim moves its cost to the worker's start, and takes about 2 MiB.
What remains is flat: the shim's `clone` is 7% of all samples, and none of its other calls is over 2%. The socket that
holds a job's `SEALRUN_SLOT` costs about 1%.

## The rest after a power cut

A worker rests after a lost job, in case that job runs on under the copy that it has just fenced. It no longer does if the
job's supervisor is in the folder's own list, under the same inode, machine ID and network cards. The boot's ID would be
exact, but a power cut changes it. A cloned machine that keeps its card's address loses the rest, and nothing else. The
first job after a kill of the worker and all its processes took 0.09 s. That clone then
[shared an instrument](bugs/two-copies-drive-one-instrument.md), so the boot's ID is now used after all.
