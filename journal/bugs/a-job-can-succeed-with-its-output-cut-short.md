# A job can succeed with its output cut short

**Found by** the model that [made success need proof](../proof-of-success.md), and reproduced on real processes by
another.

**How it shows.** A job succeeded with older bytes after one file was put back from a backup; with no file after its
worker's folder was renamed and it ignored the error; with 30 of 100 lines after its detached writer got SIGKILL; with
20 of 300 when a shutdown reached its task 2 s before its shim; and with no file when `linger` stopped a helper that was
waiting to save.

**Cause.** The shim sees what it would if the task had done each itself. A task may [put back its own
file](../vouching-for-output.md), fail a write or kill a helper, and Linux does not name a signal's sender. A job that
has been reported cannot be doubted later. `linger` says that idle processes can go.

**Open.** `outputs` catches a missing file, but not a short one.

**Tests,** in `testing/regressions/`, which are expected to fail:

- `promises/restore-of-one-file-succeeds-with-older-bytes.py`
- `runner/task-that-ignores-a-moved-folder-succeeds-with-nothing.py`
- `runner/orphan-that-is-killed-from-outside-succeeds.py`
- `runner/shutdown-that-reaches-the-task-first-succeeds.py`
- `runner/linger-stops-a-waiting-writer-and-the-job-succeeds.py`
