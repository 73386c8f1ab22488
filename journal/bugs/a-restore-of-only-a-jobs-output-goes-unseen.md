# A restore of only a running job's output went unseen

**Found by** a model, on real processes.

**How it showed.** Somebody backs up the run folder while a job runs, and later puts back that job's `out`, or a file in it, and nothing above.
The job succeeded with the older bytes. 0.4.0 called it `interrupted` if the restore kept the files' times.

**Cause.** The counter and the link that show a restore lie outside `out`.

**Why it stayed open.** A task that goes back to its own checkpoint makes the same calls on the same files. That argument stands: we found no
way to tell the two apart. The wrong step was to conclude that both must succeed. Only the task's author knows, so the author says, as with `daemons`.

| Option | Result |
|---|---|
| Ask Linux who wrote. | fanotify gives an ordinary account no process IDs, and Docker may rightly write from outside. Not built. |
| Let the task write through an overlay, whose events are then its own. | Many workers cannot mount, and Docker would pass for a restore. Not built. |
| Put `out` where no backup finds it. | Root's backup finds whatever is on a disk, and owed output must outlast a reboot. Not built. |
| Mark `out`. | The mark travels with a task's own copy, and not with one restored file. |
| Suspect only what follows a backup's read, as 0.4.0 did. | Backups that only read interrupted sound runs. |
| Poll the files' times. | A copy under way has the present time, so a repeated `cp -a` would look like a rewind. A version could also come and go between two looks. Not built. |
| **Follow each name's versions with inotify, and withhold the success if one comes back, unless the task has `rewinds`.** | Chosen. |

The kernel's queue keeps the order of events however late the shim is. A task's write ends with a close, and a copy with the setting of its
time, so the second never counts as a version. No read is watched. A time counts only if that name has had it during this job, which leaves
templates, downloads and archives alone.

**Measured.** Seventeen loops of copies, archives, edits, renames and `git` ran for 30 s each under backups, with a file of 40 MB, once on two cores and once
on a busy machine's 32. All 34 jobs succeeded. A job of under half a second gets no watch.

**False alarms.** Another model then ran 41 things that tasks do, each with a small file and one of 11 MB. The first rule interrupted 22, among them `gzip` and
a later `gunzip`, a move to another disk and back, and a loop of `rsync` and `gzip`. It took any return after a deletion for a restore.

| Option | Result |
|---|---|
| Excuse every file that comes back as its newest version. | A tile that the task had rejected would come back in a success, which a test forbids. Not built. |
| Excuse a version that lives on under another name. | That misses moves to other disks, and archives. Not built. |
| **Excuse the newest version, unless its folder's time goes back too.** | Chosen. `rsync -a`, `cp -a` and `tar` date the folders that they restore, and `gunzip` does not. |

Three of the 41 are still interrupted. Two return to a checkpoint that `cp -p` made, and one empties its folder and unpacks an archive of that folder.
Of 40 restores after a deletion, 38 are noticed, where all were. The other two put back only a deleted file or folder, with its newest bytes.
The first attempt also missed three with older bytes, whose newer version was given a mode or a time and deleted between two looks. That is now
missed only if the name was deleted once before, where it looks like `gunzip` and a prompt `gzip`.

**The watch's cost.** A task wrote 100,000 files of 100 bytes in 100 folders, with and without the watch in turn. The build had assertions, and the machine's load was
about 100 on 32 cores, so the task's own time is mostly noise.

| | The task's time | The shim's CPU | The shim's peak memory |
|---|---|---|---|
| No watch | 5.5, 5.6, 5.3 s | 0.3, 0.4, 0.4 s | 13 MB |
| Watch | 5.3, 5.4, 6.4 s | 1.1, 1.2, 1.2 s | 95 to 111 MB |
| No watch, later | 6.0, 33.2, 22.8 s | 0.5, 1.5, 1.0 s | 13 MB |
| **Watch, with each file's history boxed** | 8.3, 7.4, 17.3 s | 1.4, 1.3, 1.7 s | 44 to 47 MB |

**What it costs.** A task that does put older bytes back with their time, is `interrupted` until it has the setting. Its output
is delivered, and the note gives the line. `worker check` cannot foresee that. [The guarantees](../../docs/spec/guarantees.md#a-change-to-a-running-jobs-files-can-go-unnoticed) list
what is still unseen. 0.4.0 could see some of that: a restore in `TMPDIR`, in a job's first half second, within a second of a deletion, or just before the task's next write.

**Tests.** In `testing/regressions/runner/`: `restore-of-only-a-jobs-output-succeeds.py` and `a-task-that-copies-files-is-taken-for-a-restore.py`. The simulator plays
a restore, a repeated copy and three returns of a deleted file, each with a mutant.
