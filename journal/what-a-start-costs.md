# What a start costs

**Problem.** In `sealrun-lab bench --nodes 3 --jobs 100000`, workers and tasks took 3.3 to 3.7 ms of CPU a job. The budget is 1.25 ms, and a bare
spawn takes 0.65 to 0.8. We suspected the checks that had been added since 0.5.0.

## The profile

This is 46fe29b6 with `--jobs 30000 --workers 75 --users 2700`, under `perf record`, on a busy machine. The disk is ext4 with `discard` and no journal.

| In a shim | µs a job |
|---|---|
| Making four folders | 211 |
| Removing them, with every `close` | 134 |
| Making and removing the stamp | 46 |
| `clone`, the start of the exec, and the wait | 145 |
| The shim's own code | 85 |
| Every `statx` of the restore checks, about 35 | 22 |
| Mounting each shim's probe, once | 21 |
| Asking the probe, twice | Under 2 |
| The rest | 130 |
| **All** | **800** |

The worker's loop took another 800 µs, and its runner thread 36. **The suspects were a wrong guess.** The lab has no cgroups, and the checks are 3% of the shim, or 9% with the
stamp. We left every one as it was. Half of the shim is inodes, and a fifth is ext4's search for a free one.

## Slots that share a group of inodes

ext4 puts a new folder near its parent, so all slots of all workers drew on one group. Without a journal it passes over each inode that was freed in the last minute or more,
and it searches again whenever another process wins the race for the one that it found. A C loop made and removed workspaces, one run each:

| Processes | µs of CPU for each, in one group | With a group for each |
|---|---|---|
| 8 | 447, 716 | 255 |
| 100 | 10,901 | 626, 693 |

So `work/` now gets the flag of `chattr +T`, and ext4 gives each slot a part of the disk. [An earlier trial](spent-workspaces.md#spreading-the-slots) had rejected this on one run of each.
Setting the flag on each slot, so that every job moves, gained nothing: 497 µs with 8 processes. An existing `work/` stays as it is, since a change of its flags could look like a move to a running job.

## A slot that waits for the disk

Each freed folder waits for a discard, and the slot idled through four of them. The busiest worker has 17,000 jobs for four slots, so that wait sets the end of the flood.

| Option | Verdict |
|---|---|
| Rename the workspace, and remove it later. | It needs its own proof that the folders are empty, a place on the disk, and a clean-up after a crash. |
| Keep the folders open over their removal, and close them after the next spawn. | The new process has copies of the descriptors, so its exec would do the waiting. |
| **Let a thread with its own table of descriptors hold them.** | Chosen. The shim removes them just as before, so the verdict and a late write are unchanged, and only the freeing moves. |

The thread costs a wake-up, which gains nothing while tasks queue for the cores. So a shim uses it only after a task that hardly waited.

## Each change by itself

These ran in turn on an idle guest with 32 vCPUs, without link-time optimization, behind temporary switches. One worker is the runner's `flood` example, with 8,000 jobs on four slots.
In these runs the thread served every job.

| | One worker: jobs/s | Its CPU, µs a job | The bench: p99, s | Median | Workers and tasks, ms a job |
|---|---|---|---|---|---|
| A bare loop of spawns | 5,115, 5,283, 4,986 | 765, 745, 785 | | | |
| Before | 2,080, 1,383, 2,095 | 1,432, 2,502, 1,462 | 25.7, 23.4 | 11.3, 11.1 | 3.66, 3.29 |
| **Slots spread** | 2,163, 2,185, 2,201 | 1,372, 1,390, 1,378 | 18.5, 19.9, 20.0 | 9.2, 9.9, 9.6 | 2.41, 2.55, 2.53 |
| **That, and the thread** | 3,263, 3,178, 3,211 | 1,364, 1,374, 1,381 | 17.4, 18.8 | 9.6, 10.6 | 2.51, 2.73 |
| Both, and a shim stays on one core | 3,148, 2,650, 3,416 | 1,400, 1,646, 1,292 | 18.9 | 10.6 | 2.68 |
| Both, with no giving way and no yield | | | 18.8 | 11.1 | 2.78 |
| Both, and the thread holds 4,500 workspaces | 2,052, 2,352, 2,373 | 1,406, 1,271, 1,275 | 14.3, 19.7 | 7.7, 11.0 | 2.22, 3.02 |
| That, with no yield | | | 14.5 | 8.4 | 2.24 |

Without giving way, receipts had a p99 of 12.5 s, against 3.2 to 7.3 in the other runs. [The patch](what-a-start-costs.patch) has the switches.

**Holding thousands was the quickest, and stays out.** The bench ends before those folders are freed, so its figures leave that work out. The one worker's include it, and there the rate falls by more than a quarter.
It would also keep gigabytes of blocks and the kernel's memory for a flood, and a shim would take seconds to exit. After so many are freed at once, the next sweep has to search past them all.

## What binds it

- **Four new folders** take about 0.25 ms at best on this disk. [None may serve twice](a-workspace-for-each-job.md), and one folder cannot be both `HOME` and `TMPDIR`.
- **The device takes about 40,000 discards a second**, so a machine with this disk cannot keep up more than 10,000 jobs a second, however many cores it has. A file system with a journal gathers its discards, and was not measured.
- With the spawn and the rest of the shim, that is about 1.3 ms before the worker has done anything. So the budget cannot be met while each job has four folders on this disk.

The rate over a million jobs was not measured. Each slot leaves a few freed inodes behind every second, so the search grows for some minutes, and a long flood may lose a part of the gain.

## Jobs with small files

The bench's task only prints, but most real ones leave a file. A trace showed what one file of a few bytes added: a folder and two log files, a sync of the log, a write-out of the file,
and three more walks. The worker then read and deleted all that on a thread. The job cost about twice as much.

| Option | Verdict |
|---|---|
| Write the log out, and spare it the sync. | Not built. It would weaken the check of logs, and leaves the rest. |
| Send each file's name and bytes to the worker. | Not built. It would repeat the archive's rules on links, modes and times. |
| **The shim makes the archive, with the worker's own code.** | Chosen. The worker takes it as it takes small logs, and the files are deleted after the report. |

The collection is unchanged up to its last step, and the disk is still asked about dropped writes after the read. Anything that would need a note goes the old way, and so does a result of over 64 KiB.
If both the shim and the worker die, nothing is left to salvage. So it is done only for a job that was started ahead and ended within a second, and never for a reagent.

These are runs of `bench/short_jobs.py --jobs 1000`, in turn. **The machine had a load of about 140**, so the rates are rough, and other changes of that hour lie between the two builds.

| The job has | Jobs/s before | After | CPU of worker, shim and task before, ms | After |
|---|---|---|---|---|
| No files | 267, 441, 567 | 365, 514, 518 | 2.99, 2.70, 2.31 | 3.02, 2.19, 2.39 |
| A small result | 197, 223, 193 | 405, 429, 475 | 5.20, 5.68, 6.41 | 3.23, 2.73, 2.91 |
| A small input too | 21, 122, 125 | 202, 190, 210 | 10.70, 11.80, 11.66 | 6.86, 6.60, 6.51 |

The run at 21 was not traced. **A small input is now the dearest part.** The worker unpacks it as it would a download, with a staging folder and three syncs. The file's sync guards against a write that
is dropped before the job starts, so we left that alone. A shim that wrote small inputs itself, after clearing its probe, would need none of them.

## Commits before tasks

A flood's longest stalls were [waits for a core](starved-threads.md). A worker's loop, its syncs and its runner thread now take `nice -10` where they may, as a node does.

`Nice=-10` in the unit would have raised every thread. The sealing of a large result would then outrank a task that drives an instrument, and a shim could not tell that value from one that the owner meant for tasks.
So the unit only grants the right, and each of those threads sets `SCHED_RESET_ON_FORK`. Whatever it starts has the usual priority.

A starting worker still waits for its first shim, which proves that the sandbox and the disk can be used before any job is accepted. That shim now answers before it mounts its probe, which was the part
that waited for discards. This was not timed.
