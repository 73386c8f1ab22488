# A worker that joined while it was off was not waited for

A fleet gives no key while it lacks those of a worker that had run before it joined. But nobody told the coordinator of the
joining, and it reads the roster only every five minutes. Meanwhile that worker's keys ran again elsewhere, as they did in 0.4.0.

`worker init --fleet` now calls the coordinator until that knows the worker. One that is off reads the roster at its start.

The script is `testing/regressions/fleet/key-of-a-worker-that-joins-while-off-runs-twice.py`.
