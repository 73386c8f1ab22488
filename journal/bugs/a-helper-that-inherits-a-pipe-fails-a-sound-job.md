# A helper that only inherits a pipe fails a sound job

**[A limit](../the-limits.md).** Found by a model that reviewed [the fix for terminated compressors](a-terminated-compressor-succeeds-with-an-empty-file.md), which caused it.
`testing/regressions/limits/a-job-that-stops-a-piped-helper-keeps-its-output.py` checks what does hold.

A task stops a monitor that writes a file of the result, has a pipe as its input, and takes a moment to end. The job fails, with its output.
A `wait` after the `kill` avoids it.

**Cause.** The shim does not learn who sent the signal, and such a process looks like a compressor that an outsider has cut short.

**What was weighed.** Excusing a process whose pipe is empty or has no writer would excuse `xz`, which holds its data after it has read all of it.
Linux does not say whether a process has ever read a given pipe. Undoing the fix would bring back a false success, which is worse.

**A fix is known, and was not built.** In a prototype, an ordinary account's seccomp listener named a script's `kill $!` and its target.
[It has costs](a-job-can-succeed-with-its-output-cut-short.md) for every task.
