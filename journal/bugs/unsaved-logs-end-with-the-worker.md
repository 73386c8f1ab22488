# The logs of a job that is cancelled on a full disk end with the worker

**Found by** the model that fixed [cancels on a full disk](a-cancel-on-a-full-disk-drops-output.md), and reproduced on
real processes by another.

**How it shows.** The worker was stopped before there was room, and none of 17,000 lines was anywhere.

**Cause.** They are only in the shim's memory, and the shim ends with its worker.

**Fix.** The shim stays until it has saved them. A worker that started meanwhile still killed it, since no open job
needed it. So the shim turns its slot's write lock into a read lock, which takes no room, and the next worker spares it.

**Cost.** `worker stop --wait` then waits for room, and the slot stays taken until there is some. A reboot before then
still loses those logs: memory is the only place that has room for them.

**Tests,** in `testing/regressions/runner/`: `cancel-on-a-full-disk-and-a-stop-lose-the-logs.py`, and
`cancel-on-a-full-disk-and-a-restart-lose-the-logs.py`.
