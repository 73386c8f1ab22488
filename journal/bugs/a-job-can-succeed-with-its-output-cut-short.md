# A job can succeed with its output cut short

**In 0.5.0.** [The verdict](../verdicts-by-rule.md) and [the run folder](../the-run-folder.md) replace these fixes. A shutdown that reaches the task first is a stated limit. The rest of this page is how it stood in 0.4.0.

**Found by** the model that [made success need proof](../proof-of-success.md), and reproduced on real processes by
another.

**How it shows.** A job succeeded with older bytes after one file was put back from a backup; with no file after its
worker's folder was renamed and it ignored the error; with 30 of 100 lines after its detached writer got SIGKILL; with
20 of 300 when a shutdown reached its task 2 s before its shim; and with no file when `linger` stopped a helper that was
waiting to save.

**Cause.** The shim sees what it would if the task had done each itself. A task may [put back its own
file](../vouching-for-output.md), fail a write or kill a helper, and Linux does not name a signal's sender. A job that
has been reported cannot be doubted later. `linger` says that idle processes can go.

**Fixes.** Each takes one more piece of evidence, and each leaves a narrower case that looks just like a sound job.

| Accident | What is noticed now | Cost | What is left |
|---|---|---|---|
| A file is put back | When a backup reads the tripwire, the shim watches the job's 128 newest files. One that is then written or replaced, yet dated before the backup, was put back. The change time alone would not do: `chmod -R` moves it. | A task that puts back its own file with its time, after a backup, [is `interrupted`](a-backup-interrupts-a-run.md). | A plain `cp`, a snapshot, or a write by the task before the shim's next look. These are calls that a task makes too. |
| The folder is renamed | The job is `interrupted`. Trusting a task that listed `outputs`, or had since written by a relative path, let one succeed that used both kinds of path. | A whole run is `interrupted` too. Its output and exit code are delivered. | [A rename that is soon undone](a-rename-that-is-undone-goes-unseen.md), if the shim has no inotify instance. |
| A detached process is killed | SIGKILL is not excused for a process that the shim has seen alive without its parent, unless the task sets `linger`. If it had a result open, no signal but SIGPIPE is. A killed group, as with `timeout`, is not seen so, and one that [seems to be stopping](a-detached-writers-grace.md) has `stop_grace`. | A task that ends its own daemon by SIGKILL needs `linger`. One fails if its signal kills a detached logger that has a result open. | SIGTERM for a writer that has no result open or is in that grace, and a kill within a second of detaching. |
| `linger` stops a writer | A process in a timed sleep has more to do, so stopping it fails the job. [Any other](linger-misses-a-pause.md) is excused only if the task lists `outputs`, or if it is a bare `sleep` or an agent of SSH or GnuPG. | A polling loop that is left running fails its job. A task that leaves another daemon needs `outputs`. | A waiting writer that would add to a listed output. |

**Open.** The last column, and the shutdown that reaches the task first. Each has a twin that must succeed, and in which
the shim now sees the same. A model that reviewed the fixes to the runner checked the arguments, and refuted two.

| Case | Its twin | Why it stays |
|---|---|---|
| A plain `cp` puts a file back | The task, or a service that saves for it, runs that `cp` on its own checkpoint. | No fix: the calls, bytes and times are equal. Only root's fanotify names the writer, and an outside writer may be that service. The reviewer found that this stands. |
| `linger` stops a writer that would add to an output | The same program, whose input never comes. | **A fix is known, and was not built.** The two differ only in the future, but a task could name its daemons, as the reviewer said. That is a new setting, and every task that leaves a daemon would fail until it had it. |
| SIGTERM ends a detached writer between its writes | The task stops its own daemon. | **A fix is known, and was not built:** see below. Only the sender differs, and failing both would refuse every `(server &); ...; pkill server`. |
| A shutdown reaches the task first, which exits with 0 | The task finishes. | A parent gets the same status. The outcome may be signed before the shim's own signal, and holding it back only moves the limit. The reviewer found that this stands, and that asking systemd whether it is stopping would narrow it. |

A tracer would see the last two. That was tried with `strace`, outside sealrun. It did name the sender. But the script
made no step in the 2 s that its tracer was paused, and a second tracer was refused. So a shim that waits for its disk
would stall an instrument, and no debugger or leak checker could attach. It was not built in.

**A task's own kills can be named without a tracer.** We had thought not. The reviewer set a seccomp filter that notifies
a parent of each `kill`, outside sealrun. It needed no root, it gave the target and the signal, and `strace` still worked
under it. Any other signal then came from outside. It was not built, since it is neither small nor sure. It puts a filter
on every task and a thread in every shim, and each of a task's signals would wait for that thread. Linux allows one
listener in a chain of filters, which may break containers. Groups, pidfds and nested PID namespaces all need handling.
There was no time to test that.

**Tests.** `only_linger_excuses…`, `no_signal_is_excused…`, `a_file_that_is_put_back…`, `linger_excuses_no_process…` and
`a_job_whose_folder_was_moved…` in `crates/runner/tests/processes`. In `testing/regressions/`:

- `promises/restore-of-one-file-succeeds-with-older-bytes.py`
- `runner/task-that-ignores-a-moved-folder-succeeds-with-nothing.py`
- `runner/task-that-mixes-paths-succeeds-in-a-moved-folder.py`
- `runner/orphan-that-is-killed-from-outside-succeeds.py`
- `runner/orphan-that-is-terminated-from-outside-succeeds.py`
- `runner/linger-stops-a-waiting-writer-and-the-job-succeeds.py`

These failed in 0.4.0:

- `promises/restore-of-one-file-without-its-time-succeeds.py`
- `runner/orphan-that-appends-and-is-terminated-succeeds.py`
- `runner/linger-stops-a-writer-that-would-add-to-an-output.py`
- `runner/shutdown-that-reaches-the-task-first-succeeds.py`
