# A slow reader was cut off once `--wait` had ended

**Found by** a model that reviewed the fixes to the client.

**How it showed.** `batch --wait 3s` into a loop that worked for 4 s on each row gave 51 of 120 rows, and exit code 1.

**Cause.** [An earlier fix](a-stalled-reader-makes-a-command-deaf.md) took a write that lasted 10 s for a stalled reader.

**Fix.** That half of it is undone: only a signal cuts the output short. Smaller writes, or watching how full the pipe
is, would not do, since a reader may take a buffer's worth and then work for any length of time.

**Cost.** A command whose reader never reads outlasts `--wait`, until a signal comes or the pipe is closed.

**Tests.** `testing/regressions/field/a-slow-reader-is-cut-off.py`.
