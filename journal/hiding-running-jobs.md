# Hiding running jobs' folders

This was tried and not taken. A model built the prototype and measured it at bc8a5821, on an overloaded machine.

## The problem

A restore can put an older file back under a running job. The shim [watches for that](vouching-for-output.md), but Linux does not say who wrote. So it misses a plain
`cp`, and it interrupts a task that returns to its own checkpoint.

## The idea

Let the systemd unit mount an empty, read-only folder over `NAME.jobs/work` on the host, and keep the real one only in the worker's namespace. A backup then holds nothing to put
back, and the watch on single files could go. That was estimated to delete 833 lines and the setting `rewinds`, and to add 80.

Two scripts imitate that without systemd, for [restores](hiding-running-jobs-restores.txt) and for [a copied worker](hiding-running-jobs-moves.txt). They use the rig of `testing/regressions`.
[A patch](hiding-running-jobs.patch) to bc8a5821 turns the watches off with `EDGE=nofiles,nomoves`.

## What it showed

A job wrote three lines. The backup was taken after the first, and restored after the second. Each case ran once.

| What happened | Without the cover | With it |
|---|---|---|
| A restore by `rsync -a`, `rsync -a --delete`, `cp -r` or `tar` | `interrupted`, with a line missing | Succeeded, whole. `tar` reported an error. |
| `cp` of one file | **Succeeded, with a line missing** | Succeeded, whole. `cp` reported an error. |
| A service saves into the job's folder by its path | It saved | **It got an error, and the job succeeded** |
| `worker stop --wait` on the host, while only a shim ran | It waited | **It said that no job was running** |
| The worker restarts | The run was kept | The run was kept |
| The worker is copied while its job runs | Succeeded, whole | Succeeded, whole |
| It is copied after that job was killed | `interrupted`, with its output | **`interrupted`, with none** |

About 40 regression scripts ran without the watches. The checkpoint's then passed. Two failed without the check for moved folders, so that would have to stay, and those that restore single
files failed unless they moved under the cover.

**A wrong guess** was that the watches had made trivial jobs dear. They begin only after 500 ms. On ext4 with a journal, a job took a median of 1,478 µs of CPU with them and 1,420 without,
in three runs each, and the ranges overlap.

## Other ways to hide a folder

These were only thought through. Mode 0700 does not stop root, which makes the backups. An unlinked folder takes no new files. A PID namespace breaks instruments' lock files.

## Why it was not taken

- It breaks every task that has Docker or another service save its output, as instruments' software often does. Such a worker would have to turn the cover off, and would then have no watch either.
- It blinded `stop --wait`, and a copied worker missed a killed job's output. Both could be mended, but every command that looks into the run folder would need the same care.
- Outside the unit, a restore of single files would never be noticed.

So the watch stays, and what it cannot see is [a stated limit](../docs/known-issues.md#a-job-can-succeed-with-damaged-output).
