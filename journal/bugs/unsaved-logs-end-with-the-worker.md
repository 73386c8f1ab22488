# The logs of a job that is cancelled on a full disk end with the worker

**Found by** the model that fixed [cancels on a full disk](a-cancel-on-a-full-disk-drops-output.md), and reproduced on
real processes by another.

**How it shows.** The worker was stopped before there was room, and none of 17,000 lines was anywhere.

**Cause.** They are only in the shim's memory, and the shim ends with its worker.

**Open.** The shim could stay until it has saved them.

**Tests,** in `testing/regressions/`, which are expected to fail:

- `runner/cancel-on-a-full-disk-and-a-stop-lose-the-logs.py`
