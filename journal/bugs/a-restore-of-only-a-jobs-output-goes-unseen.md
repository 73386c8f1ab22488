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
on a busy machine's 32. All 34 jobs succeeded. A job of under half a second gets no watch. The cost for longer ones is not measured.

**What it costs.** A task that does put a file back with its time, as `gzip` and a later `gunzip` do, is `interrupted` until it has the setting. Its output
is delivered, and the note gives the line. `worker check` cannot foresee that. [The guarantees](../../docs/spec/guarantees.md#a-change-to-a-running-jobs-files-can-go-unnoticed) list
what is still unseen. 0.4.0 could see some of that: a restore in `TMPDIR`, in a job's first half second, within a second of a deletion, or just before the task's next write.

**Tests.** In `testing/regressions/runner/`: `restore-of-only-a-jobs-output-succeeds.py` and `a-task-that-copies-files-is-taken-for-a-restore.py`. The simulator plays
a restore and a repeated copy, each with a mutant.
