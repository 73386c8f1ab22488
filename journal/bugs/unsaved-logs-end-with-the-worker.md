# The logs of a job that is cancelled on a full disk end with the worker (partly open)

**Found by** the model that fixed [cancels on a full disk](a-cancel-on-a-full-disk-drops-output.md), and reproduced on
real processes by another.

**How it shows.** The worker was stopped before there was room, and none of 17,000 lines was anywhere.

**Cause.** They are only in the shim's memory, and the shim ends with its worker.

**Fix.** The shim stays until it has saved them.

**Cost.** `worker stop --wait` then waits for room.

**Open.** A worker that starts before there is room kills that shim, since no open job needs it. The shim cannot say on
a full disk that it still holds something.

**Tests,** in `testing/regressions/runner/`: `cancel-on-a-full-disk-and-a-stop-lose-the-logs.py`, and
`cancel-on-a-full-disk-and-a-restart-lose-the-logs.py`, which is expected to fail.
