# A terminated compressor of a named pipe left an empty file in a success

**Found by** a model that reviewed the fixes to the runner.

**How it showed.** An outsider stopped the `xz` of `xz -c fifo > reads.xz &`, and that counted as the task's own stop.

**Cause.** Only an unnamed pipe on standard input marked a process as a compressor.

**Fix.** So does a named pipe that it has open for reading. Other unnamed ones do not, since many programs signal
themselves through one.

**Cost.** None.

**Tests.** `testing/regressions/runner/a-terminated-compressor-of-a-named-pipe-succeeds.py`.
