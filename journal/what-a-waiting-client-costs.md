# What a waiting client costs, and three costs that grew as the square

A trivial job cost its client about 1.7 ms of CPU, against a budget of 0.5. **The changes below miss that budget by far.**
They also end three costs that grew as the square.

Each comparison ran two commits in turn, three times, on 32 AMD EPYC vCPUs with `--profile ci`. Other tenants shared the host, so
compare only rows of one table. Figures are in the order of the runs. Every run of the lab passed its checker.

## The problem

During a wait, another process may save a cancel or an outcome, or change the home's key. So each second a client took a whole turn at its
outbox, and read its key file. That made about 40 system calls and two visits to a thread, and derived the X-Wing and Ed25519 keys again.
A profile of 0.5.0 gave it 29% of the client's CPU.

## Comparing the key file's text

The same text is the same key. The client still looks for a successor of that key, and derives keys if anything differs.

`sealrun-lab bench --nodes 3 --jobs 100000`

| | Clients, ms a job | Workers and tasks | Nodes | Jobs/s | Results at p99, s |
|---|---|---|---|---|---|
| Before (74c3fd8c) | 1.65, 1.66, 1.81 | 2.41, 2.71, 3.59 | 0.42, 0.39, 0.46 | 4,775, 4,658, 3,754 | 20.5, 21.0, 26.1 |
| After | **1.44, 1.55, 1.43** | 3.65, 3.07, 2.97 | 0.40, 0.43, 0.41 | 4,018, 4,164, 4,467 | 24.3, 23.5, 21.9 |

The client saves 13%. The rate is no better: it follows the workers' cost, which varies far more between runs.

## Seeing that the home is unchanged

`Outbox::is_as_left` looks at what a turn looks at: the copies, the folder's stamp, other writers' segments, and the segment's header and end.
It takes no lock, and shares one visit to a thread with the key file. Any difference or error leads to the whole turn, as do unsaved news
and a roll that is due. Every decision still takes a whole turn.

| The same benchmark | Clients, ms a job | Workers and tasks | Jobs/s | Results at p99, s |
|---|---|---|---|---|
| Before | 1.66, 1.60, 1.75 | 3.04, 3.66, 4.44 | 3,705, 3,483, 2,857 | 26.4, 28.2, 34.2 |
| After | 1.66, 1.31, 1.73 | 3.40, 2.92, 5.96 | 3,518, 4,722, 2,269 | 27.9, 20.7, 43.3 |

**That shows no gain.** The host was busy: the vCPUs waited for it for 21 to 161 s in a run.

The first version had a bug, which its test found. When a copy brought a segment back, the folder's listing was from before that, so
the news would have come a second late.

Three cheaper ways were not built:

- **Only the folder's stamp and the open file's size.** That misses a copy that has arrived without its segment. On NFS it also misses
  appends, which show only in a file that is opened anew.
- **Asking less often during a long wait, or gathering news for 500 ms.** The first delays cancels, and the second leaves results unsaved for longer.
- **inotify.** An account has 128 instances by default, and they do not see other machines' writes.

## The time since boot

A trace showed about five reads of `/proc/uptime` for each job, since a job's view converts the worker's times. The client now reads
`CLOCK_BOOTTIME`, which is the same clock. **This was not timed alone.** It ran together with the last change, on a load that keeps users
waiting and leaves the machine idle:

`sealrun-lab bench --nodes 3 --jobs 10000 --users 2000 --workers 1 --slots 1`

| | Clients, ms a job | Workers and tasks | Jobs/s | Receipts at p99, s |
|---|---|---|---|---|
| With neither | 2.23, 2.17, 2.50 | 1.67, 1.77, 2.57 | 567, 541, 390 | 1.40, 1.38, 1.56 |
| With both | **1.90, 1.98, 2.21** | 1.73, 1.96, 2.13 | 563, 497, 467 | 1.62, 1.54, 1.71 |

The client saves 11%. Receipts were 0.15 to 0.2 s later in each pair, and the cause is not known.

## What is left

One small profile of a lightly optimised build, on a busy machine, showed these. None is fixed.

- Each piece of news is saved in a whole turn, which reads the folder's stamp four times.
- An outcome over 4 KiB leaves memory once it is saved. It is then read back for its view, and again for its output.
- The benchmark counts the outage, in which every client dials the dead nodes again and again. That was the largest share there, but its outage was 26 s long, not 3.

## The squares

| Cost | Cause | Change |
|---|---|---|
| Collecting a sheet | The outbox rolled every 256 KiB, and each roll passes over every job that is followed. | A segment may grow by 256 KiB for each 1,024 such jobs. Other commands read that longer segment until the sheet ends. |
| Listing a home | Each job was looked for in every older segment's index. | A long listing uses the merged index. |
| Changing a fleet | Each person's office took a pass over the roster, in three places. | The administrators' keys are collected once. |

The three changes were timed in one build, each by a load of its own. The loads ran side by side, and the figures are CPU time.

| Load | Before | After |
|---|---|---|
| `batch --out` for 4,000 finished rows of 3,000 bytes, s | 2.8, 2.9, 3.1 | 2.6, 2.7, 2.6 |
| For 40,000 | 45.6, 50.0, 51.0 | **18.9, 20.1, 19.1** |
| `jobs --all --json` after 6,000 jobs in sheets of 400, s | 0.24, 0.26, 0.35 | 0.23, 0.23, 0.22 |
| After 60,000 | 4.18, 4.64, 5.17 | **2.91, 2.67, 2.49** |
| A worker's main thread for one change of a fleet of 300 people, least of twelve, ms | 13.0, 12.9, 12.2 | 9.0, 9.0, 9.1 |
| Of 600 | 30.3, 30.3, 30.2 | 11.4, 12.1, 12.4 |
| Of 1,200 | 95.9, 94.0, 93.2 | **17.2, 16.8, 18.5** |
