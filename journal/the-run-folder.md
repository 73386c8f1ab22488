# The run folder

**Problem.** Up to 0.4.0 jobs ran inside the worker's folder, which is the one that people back up, restore and move. A shim could at best
notice the damage. It did so with inotify, folders that it dated 1981, and the times of the 128 newest files. Four ordinary restores
still lost output, a plain `cp` went unseen, and backups that only read interrupted runs.

**Decision.** The runner's whole folder lies beside the worker's, as `NAME.jobs`. The guesses are gone. One check stays: `SEALRUN_OUT` is the
folder that the shim holds open, and a file that the shim lengthens has not gone back.

## Where

Only the first of the rejected options was built.

| Option | Why not |
|---|---|
| A link from the worker's folder to anywhere | A prototype did this. A restore follows the link into the live folder. |
| `/tmp`, `/var/tmp` or `/run` | The system cleans them, and owed output lies there. |
| The account's state folder | It may be on another disk than the one on which the worker promises room. |
| One folder for all the workers in a parent | Workers of different accounts would have to share it. |
| A name with the worker's address in it | A socket in `TMPDIR` may have a path of 107 bytes. `NAME.jobs` is as long as `NAME/jobs`. |
| A setting | Settings are journalled, and come back on other machines. An empty `NAME.jobs` that the administrator makes does the same. |

Where the worker's folder is a mount point or its parent is closed, jobs stay inside, with a warning. Beside a container's only volume, owed output would go
with the container, which is worse. Refusing to start would stop every such worker at its upgrade. There a restore of the folder still
interrupts a job.

## Following the worker

The worker's folder names its run folder, and the run folder names the worker's address and path. That tells three cases apart at a start.

- **The same path**, as after any restore, or a recovery into it. The run folder is used as it is.
- **A move**, or an upgrade. While a shim works in the former folder it stays in use, since tasks keep their paths. Otherwise its contents are renamed across.
- **A copy**, whose original still names the former folder. The contents are copied, as `cp -a` would have done before, and adoption fetches the rest.

Always switching at once would protect new jobs sooner after an upgrade. But every salvage would have to search several folders.

## Wrong guesses

- We took two folders on one file system to allow a rename. systemd mounts each by itself, so output that is set aside stays in the run folder there.
- We made the run folder during `worker recover` too. The manual then says to give the worker's folder to its account, which could not
  open the other. A script that changes a worker's account showed it. A recovery now makes none.

## What it costs

A task that removes or replaces `SEALRUN_OUT` after it has held a file is `interrupted`. That cannot be told from a cleaner's deletion that the
task's `mkdir -p` then covers up. At first any removal was, which interrupted 20 of 20 jobs that cleared the way for a tool, where 0.4.0 let all
succeed. The shim holds the removed folder open, and its time shows that nothing was ever put there.

The counter lies outside the job's folder, so at first a restore of that folder alone went unseen. The shim now also touches a link there. That
costs each job a link and an unlink, which we have not measured. [A restore of `SEALRUN_OUT` alone](bugs/a-restore-of-only-a-jobs-output-goes-unseen.md) needs a check of single files.

A worker that was recovered under another name [missed its run folder](bugs/a-worker-under-a-new-name-misses-its-run-folder.md).

## The cost in a flood

`sealrun-lab bench --nodes 3 --jobs 100000`, in release builds on 32 idle cores, three runs each in turn. Every job ran once.

| | 0.4.0 | 8ba85dd5 |
|---|---|---|
| A result at p99, s | 26.8, 25.6, 33.2 | **30.7, 40.2, 40.8** |
| CPU for a job in workers and tasks, ms | 2.4, 2.4, 3.4 | **3.5, 4.8, 4.9** |
| In nodes | 0.70, 0.62, 0.73 | 0.76, 0.91, 0.95 |

That compares all changes between the two commits, and has not been traced. Most of the rise is in workers and tasks, so each job's folders and
its link are the first suspects.
