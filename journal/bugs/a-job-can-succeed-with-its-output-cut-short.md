# A job can succeed with its output cut short (partly open)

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
| The folder is renamed | The job is `interrupted`, unless its task lists `outputs` or has since written a result, which shows that it uses relative paths. | A task that had written all its files before the rename, or writes none, is `interrupted`. | A task that uses both kinds of path and ignores errors. A failed lookup leaves no trace. |
| A detached process is killed | SIGKILL is not excused for a process that the shim has seen alive without its parent, unless the task sets `linger` and the process had no result open. A killed group, as with `timeout -s KILL`, is never seen so. | A task that ends its own daemon by SIGKILL needs `linger`. | SIGTERM, by which tasks stop their loggers, and a kill within a second of detaching. |
| `linger` stops a writer | A process in a timed sleep has more to do, so stopping it fails the job. A bare `sleep` is excepted. | A polling loop that is left running fails its job, even with `linger`. | A writer that waits for input. So does every daemon. |

**Open.** The last column, and the shutdown that reaches the task first. A task that handles a signal and exits with 0
leaves its parent no trace of that signal, and holding each result for some seconds only moves the limit. A tracer would
see it, but by ptrace(2) a traced task stops at every signal until its tracer answers. A shim that waits for its disk
would then stall an instrument, and no debugger or leak checker could attach. That was not built.

**Tests.** `only_linger_excuses…`, `a_file_that_is_put_back…` and `linger_excuses_no_process…` in
`crates/runner/tests/processes`. In `testing/regressions/`:

- `promises/restore-of-one-file-succeeds-with-older-bytes.py`
- `runner/task-that-ignores-a-moved-folder-succeeds-with-nothing.py`
- `runner/orphan-that-is-killed-from-outside-succeeds.py`
- `runner/linger-stops-a-waiting-writer-and-the-job-succeeds.py`

These are expected to fail:

- `promises/restore-of-one-file-without-its-time-succeeds.py`
- `runner/task-that-mixes-paths-succeeds-in-a-moved-folder.py`
- `runner/orphan-that-is-terminated-from-outside-succeeds.py`
- `runner/linger-stops-a-writer-that-waits-for-input.py`
- `runner/shutdown-that-reaches-the-task-first-succeeds.py`
