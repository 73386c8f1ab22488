# What an outcome vouches for

[The run folder](the-run-folder.md) has since replaced the ways of noticing a restore that this page describes.

**Problem.** Five ordinary accidents gave a false outcome in 0.2.0. Each was reproduced on real processes.

| Accident | Outcome |
|---|---|
| A backup is restored over the folder of a running job | `succeeded`, with zeros in its log |
| The folder is copied to a larger disk, and the worker is started there | `interrupted` while the task ran on, and a second job shared its instrument |
| A background writer fails | `succeeded`, with 10 of 1,000 lines |
| A reagent's only output lies in `HOME` | `succeeded`, and the output deleted |
| A cancel lands between the fork and the exec | `started: true` |

## Noticing a restore

| Option | Verdict |
|---|---|
| Hash the logs as they are written | Says nothing of the task's own files, which the shim never sees written. |
| Watch the lock file's change time | `chown -R` or a backup by hard links would interrupt a two-day run. |
| Move the lock file's modification time on each second | Built first. The outside check then took a backup and restored it within one second, and got `succeeded` with two thirds of a file. |
| Also reserve a block past that file's end, and change the time ten times a second | Built second. With several outside checks at once, a job still succeeded with 400,000 of 600,000 bytes. `rsync` skips the file between two changes, and the shim's own change could erase a restore that came just after it had looked. |
| Ask fanotify who wrote a job's file | An ordinary account is not told the process, and may not mark a mount. |
| Hold a lease, so that a backup waits for the shim | A backup that opens with `O_NONBLOCK` would get an error. |
| Take any file whose time goes back for a restore | Tasks do that, with `cp -p` and `tar`. |
| Run tasks outside the worker's folder | Needs a second place on the same file system, which backups leave out. |
| **A tripwire file, watched with inotify** | Chosen. The kernel queues each close, so a writer is seen however late the shim runs. A reader is a backup, and the shim appends a byte, so every later `rsync` replaces the file. An append cannot erase a cut. |

Between a backup's read and that append, `rsync` would still skip the file. So the shim then looks for a file that was
born in between but is dated earlier in the job. A test stops the shim from before the backup until after the restore.
One timer stays: a snapshot reads no file, so a byte is also appended each second. The logs' lengths are checked too. A
trivial job pays three more system calls. [What is still missed](../docs/spec/guarantees.md#a-change-to-a-running-jobs-files-can-go-unnoticed)
cannot be told from a task's own writes.

### A restore that is still under way

The outside check restored file by file, and let the task exit after its data was put back and before the tripwire was. The job succeeded with
400,000 of 600,000 bytes. A shim without a worker now empties the tripwire before its last handover, so a later restore shows too. The next
worker renames that handover before any shim gets the slot, which keeps the evidence through a restart and needs no room. The price is that a backup
of the same worker's process, restored between a job's end and the next start, interrupts a job whose output may be whole.

### Why no design rules it out

A restore from a snapshot that skips unchanged files makes only calls that the task, or a service that saves for it, might make, on the same files.
So nothing can tell them apart, and only a place that restores do not reach would do. These were weighed again, and none was built.

| Place for a running job | Why not |
|---|---|
| Beside the worker's folder | Workers need no backup, so what gets restored is usually a home or all of `/var/lib`, which includes it. A folder that is a mount point, or the unit's, has no such place on its own mount, so output would be copied. |
| A deleted folder, or an image that only the task has mounted | Linux creates nothing in the first. An ordinary account cannot mount the second, and services could not reach it. |
| Memory | It does not survive a crash. |
| A name that changes after each backup | The same race with the shim, and no help without a mount namespace. Backups and copies would fail on files that vanish. |

A third look, at detection alone, also built nothing. Both cases stay open.

| Idea | Why not |
|---|---|
| Lengthen the tripwire whenever a job's file changes | A restore only does harm if one has. But that needs a watch on every subfolder and a wake-up for each write, and still races the shim. It is a faster timer. |
| A tripwire that no snapshot can match | A snapshot is equal to the folder until something changes, and `rsync` only calls `lstat` on the target, which raises no event. |
| A second tripwire among the job's files | Tasks would list, pack and delete it, and a restore of single files would still leave it out. |
| Flag a name whose time goes back, and not any old time | It spares `gzip` and a first `cp -p`, but not a task that puts back its own checkpoint, or unpacks over its files. It misses plain `cp`. |
| Flag `rsync`'s temporary names | A task may use `rsync` itself, and `--inplace` has none. |

### A fourth attempt

The aim was that a backup's paths should not lead to a live job's files. A prototype outside the product renamed the slot as soon as a backup had listed
it, with or without leaving a link under the old name. Each case ran five times, with the same result.

| Tool | No link: backup, restore | With a link: backup, restore | The live file |
|---|---|---|---|
| `rsync -a` | **exits with 24**, 0 | 0, 0 | whole |
| `rsync -a --delete` | **exits with 24**, 0 | 0, 0 | **deleted** |
| `cp -a` | **exits with 1**, 0 | 0, **exits with 1** | whole |
| `tar` | **exits with 1**, 0 | **exits with 1**, 0 | whole |

The old name must work until the backup is over and fail for the restore, and nothing says when a backup is over. So this breaks the documented move by
`cp -a`, or leaves a restore half done, and `--delete` gets past it. It was not built.

What was built uses the same fact the other way round. A restore can leave out any file, but not the folders on the way to the job's. It puts their times
back, so the shim keeps advancing them, through a span in 1981 that no clock and no task leads to. That notices a restore of `jobs/` without the
tripwire, of one slot, or of one job's folder. Single files that are copied back, and a snapshot under a second old, are still missed.

## Finding shims

The hard `RLIMIT_LOCKS` of a task already named its folder's path, which a copy does not share. A mark made from the
worker's address would make two live copies kill each other's tasks before either was fenced. The soft limit was free,
and now names the supervisor, which each start in the journal names too. So the search happens after the election, and
works on an empty disk. A shim of 0.2.0 is recognised by its slot's lock, through `/proc/PID/cwd`.

Killing what is found would have been shorter, but a move to a larger disk would then spend a reagent. The new worker
waits, and copies the job's output and then its handover, after which nothing is special. It kills only a shim whose own
worker is still alive, since that shim will hand nothing over. With live shims of 0.2.0, the job succeeded whole in the
same folder, in a copy and after a rename. A job may also end in the old folder while the copy is being made, so each
folder lists its former names, and the worker looks for handovers there too.

## Background processes

The shim reaps every orphan, and so sees how it ended. Counting only those with a result file open missed a writer that
was killed between two appends. Excusing whatever ends just after the task would miss a compressor that fails at once.
So every failure counts, but for the signals by which scripts stop helpers. SIGKILL is excused if it was pending when
the task exited. A helper that traps SIGTERM and exits with 1 fails its job, since nothing tells it from a writer.

## Other jobs' arguments

A `/proc` with `hidepid=ptraceable` shows a task only its own job. Root can mount one, and so can systemd. An ordinary
account can only inside a PID namespace, which was not built: tasks could no longer signal an instrument's service, and
lock files that hold process numbers, as for serial ports, would look stale to both sides. That was tried with `unshare`:
two scripts that share such a lock took turns without a namespace, and with one each both took it, as process 2. Two jobs on one instrument are worse
than arguments that every account on the machine can read anyway.

## The simulator

It now runs the runner's `Queue`, `Claims`, `Slot`, `Verdict` and `Adoption` in place of stand-ins. The five faults
were fixed before that, so it did not find them. Its mutants bring back all but the scratch files, which it does not
model. It found one new fault by itself, in one seed of 2,000: a shim took a folder's fingerprint at its handover, and so
vouched for a backup that had been restored since the job's end. The fingerprint is now taken at that end.
