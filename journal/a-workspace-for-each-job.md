# A workspace for each job

**Problem.** Every job of a slot ran in `slots/N/out`. A service that saved late for a cancelled job wrote into the next user's
signed result. Jobs also needed a `HOME` and a `TMPDIR`, and a trivial job costs only about 700 µs in all.

A C loop of 5,000 rounds, run twice on ext4 at a load average of 20:

| For each job | µs |
|---|---|
| Make and remove one folder | 117 and 245 |
| Make and remove four (the workspace, `out`, `home`, `tmp`) | 515 and 521 |
| Rename one | 11 and 10 |

So a job gets new folders, unless the last job in the slot was of the same task, exited within 250 ms and touched nothing. Then
the workspace is renamed, and the old path is gone all the same. Whether it was touched is read from the times of four open
folders. Tasks with `require_key`,
`outputs` or inputs never hand theirs on. Asking for the same user too was dropped, because a flood mixes thousands of users.

The flood example, before and after in turn, at load averages from 30 to 185:

| Series | CPU before, µs a job | After | Median of the paired ratios |
|---|---|---|---|
| One worker, 15 pairs of 5,000 jobs | 948 (710 to 1,260) | 1,030 (774 to 1,212) | 1.03 |
| 200 workers, 3 pairs of 40,000 jobs | 976 (975 to 1,082) | 1,005 (971 to 1,117) | 1.03 |

An earlier series, at a load of 28, gave 696 and 739. The cost on a file system with a journal was not measured.

**Wrong guess.** The workspace was first named with the whole job ID. Under the systemd unit that makes `TMPDIR` longer than
the 107 bytes that a socket's path may have. It now takes 16 digits.

## A service that holds the folder

A rename does not shake off a service that has the folder open, or works in it, or has mounted it. It could still write into the next job's result.
One worker, five runs of 5,000 jobs each, in turn, on ext4 without a journal:

| Design | CPU, µs a job | Verdict |
|---|---|---|
| Rename, as above | 720 (654 to 732) | Unsafe. |
| Always new folders | 1,436 (1,420 to 1,530) | Safe, and twice as dear. |
| **Rename only if nothing outside the sandbox has used the path** | 718 (674 to 774) | Chosen. |

A task knows its slot as `work/N.d`, which is a mount in its own namespace and a symbolic link outside it. Any path that leads through a link sets
its access time, so one `lstat` after the rename shows whether a service can have the folder. inotify would miss `chdir`, `O_PATH` and mounts.
Where that cannot show, which is under `noatime` or with no mount namespace, every job gets new folders. A task that sends a service a descriptor of
its folder, and no path, would still get past this. So the older conditions stay too.

That last case was then reproduced, so the reuse and the link are gone, and **every job gets new folders**. Linux cannot say who has a descriptor of
a folder. Reuse for one user only would still put one sample's file into another's result.

The flood example in a development build, three pairs of 5,000 jobs in turn, at a load average of 20 to 30:

| On | Before | After |
|---|---|---|
| ext4 | 2,834 to 3,101 jobs/s, 1,318 to 1,414 µs of CPU each | 721 to 838 jobs/s, 3,550 to 4,892 µs |
| tmpfs, one pair | 2,717 jobs/s, 1,448 µs | 2,522 jobs/s, 1,564 µs |

So the cost is the file system's, for making and removing four folders.

## Waiting for what a task leaves

A compressor was killed a second after its shell, and the cut file passed for a success. Waiting for ever lets `ssh-agent` hold a
slot. Waiting for the log pipes to close, as a shell's `$(...)` does, fails both ways: `sleep 600 &` holds them, and a compressor
that has redirected its output does not. So the keeper looks at what the processes do: CPU time, growth of the output, files
open for writing, and unread input. The thresholds are judgement and were not measured, so `linger` replaces them, and stopping
anything that looks like a writer fails the job.

At first an idle process was stopped after 10 s, and the job succeeded with a note. So `(sleep 20; echo x >table) &` succeeded without its table. Now only
a process that has left the task's session and its folders, as `ssh-agent` does, is taken for a daemon. Any other gets the writer's 60 s, and then fails the job.
Hidden files in `HOME` were also taken for caches, and deleted without a word, even for a reagent. They now count like any others.
