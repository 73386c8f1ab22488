# What a spawn costs

**Problem.** Spawning is most of a short job's CPU time, and the busiest worker's four slots bound the flood.

All runs use `cargo run --release -p sealrun-runner --example flood -- --task TASK` with `bench/task.c`, on 32 virtual
cores. `--bare` is a loop over `std::process` with no sandbox and no tracking of descendants. CPU counts worker, keepers and
task. **The machine was shared with builds and tests**, so variants ran in turn, and differences under 10% mean little.

## One worker, four slots

Medians of five runs of 5,000 jobs, at a load average of about 13. The variants were temporary switches.

| Variant | Jobs/s | CPU, µs a job | Kept |
|---|---|---|---|
| Bare loop | 3,979 | 1,034 | |
| Keeper waits for exec (`vfork`), and watches the pipes (bb256e4) | 4,166 | 1,042 | |
| The same, with Landlock once for each keeper | 4,074 | 1,070 | No: a weaker sandbox |
| Pipes left alone at first | 3,765 | 1,058 | |
| No wait for exec | 3,858 | 1,054 | |
| **Both** (d2fc4e9) | **4,653** (4,305 to 4,720) | **906** | Yes |
| Both, and reports read every 2 ms while the queue is deep | 4,552 | 890 | No: delay for no clear gain |
| That, with the child on the keeper's core until exec | 4,563 | 888 | No |
| That, with the task left pinned | 4,706 | 854 | No: a real task would see one core |

Neither change helped alone. Together they leave one wake-up of the keeper for each job. Their price is a child that makes
raw system calls while it shares memory with a running parent, and up to 10 ms of delay for a task that logs more than a
pipe holds. A slot whose last task did so watches its pipes from the start.

The gain was not seen every time. At load averages near 100, two more series gave 1,255 µs against the bare loop's 1,200,
and 1,073 against 1,090.

## Staying on one core

Two of the variants above were rejected wrongly: the noise had hidden them. On an idle machine, a profile of the flood had
interrupts between cores as the keepers' largest cost. A small C loop then compared ways to avoid them, for 0.7 s each.

| Wall time a job, µs | 4 slots | 24 slots, 40 other threads | 32 slots |
|---|---|---|---|
| Free to move | 736 | 852 | 693 |
| Keeper always on one core; the task freed before exec | 559 | 818 | 835 |
| That, with `vfork` | 585 | 798 | 857 |
| Keeper and task on one core, left when it is crowded | 550 | 720 | 727 |
| **Keeper on one core, left when it is crowded; the task freed before exec** (724cab6) | **514** | **731** | 747 |

A keeper that never moves loses when two land on one core. Leaving whenever a job took over 1.6 times its CPU time fixes
most of that. The task always sees all its cores. In the flood, the busiest worker alone went from about 5,400 to 6,500 jobs a
second, in single runs on a drifting host; the flood's total CPU [did not fall](the-flood.md#where-it-stands-at-6bf86d9). The same commit reads reports every 5 ms while the queue is deep, which halved the runner thread's share of the samples.

## 200 workers, Zipf 1

Here the runner does not beat the bare loop. The figures include starting 800 keepers.

| Series | Bare: jobs/s, µs | Runner: jobs/s, µs |
|---|---|---|
| 100,000 jobs, "both" as a switch, the two undisturbed runs | 13,573 to 17,220; 938 to 970 | 16,416 to 18,653; 970 to 1,055 |
| 80,000 jobs, 300 µs of other work each, median of 3 | 11,523; 1,308 | 11,252; 1,317 |
| 30,000 jobs, load average over 100, median of 3 | 11,699; 984 | 10,748; 1,172 |

The scheduler shares cores evenly between slots, so the busiest worker gets its four only after most others have finished.
Raising the nice value of tasks with their worker's rank gave 11,747 jobs/s in the second series, and of whole workers
12,005, both inside the noise. Shorter time slices and `SCHED_BATCH` showed no gain either, in runs too noisy to rank. The
runner does none of these.

## A collapse

The first version saved logs once a job was 50 ms old. With 800 slots on 32 cores, short jobs reach that age while they
wait for a core: 352 and 611 of 40,000 got folders. One run of that version fell to 2,192 jobs/s at 10 ms of CPU each, and
the following ones recovered only over minutes. That was not profiled, so folders are the likely cause and not a proven
one. The wait now counts from a job's first output, and is 200 ms: 7 and 10 of 40,000 got folders.

## Where the time goes

From `perf record` on one worker. The task's own user code is 28% of all samples, most of it in the C library's probing of
the processor at start, which traps in a virtual machine. Creating, using and closing pipes is under 3%, which bounds what a
memory file or reused pipes could save, so neither was built. A memory file could not limit output as it comes.

## The sandbox

Landlock's calls and hooks are about 0.5% of samples. End to end the difference is larger, but so is the noise:

| CPU, µs a job | None | Folder covered (default) | Entries listed (no namespaces) |
|---|---|---|---|
| One worker, first series | 1,230 | 1,255 | 1,278 |
| One worker, second series | 957 | 1,073 | 1,060 |
| 200 workers in one folder under a busy `/tmp` | 1,130 | 1,172 | 1,780 |

Listing copies a rule for each neighbouring entry at every spawn, and rebuilds the rules whenever a folder above changes.
