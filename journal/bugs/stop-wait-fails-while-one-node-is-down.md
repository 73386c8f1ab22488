# `worker stop --wait` fails for stored results while one node is down (open)

**Found by** a model that checked a record of clients' requests, after the last fixes.

**How it shows.** A worker starts while one node of three is down, and runs nothing. `stop --wait` takes 30 s and exits with 1, for large
results that were stored long before. Nothing is lost.

**Cause,** read in the code. After a start, a worker knows only of copies that a mirror reports. Our own fix, which fails a stop while earlier
results are short of copies, made that an error.

**Open, and not reached.** That fix stays, since without it a stop exited with 0 and a result was lost with the folder.

**Test.** `testing/regressions/operator/stop-wait-fails-while-one-node-is-down.py`, which is expected to fail.
