# Wine failed a process now and then

**Found by** CI, which refused a commit for it. A model then showed two faults of Wine 8 in small C programs.

**Cause.** At a process's exit, Wine ends its other threads with `pthread_exit` from a signal handler, where glibc's unwinder is
not safe. And with random addresses, the fixed place of Wine's shared data is sometimes taken.

**Fix.** The tests turn random addresses off, and give Wine a `pthread_exit` that does not unwind. No assertion changed, and
nothing is tried again. A failure prints each process's exit code.

**Test.** A loop repeated one `batch` of eight keyed rows with ddc48bfc's Windows program, on a busy machine.

| Set-up | Runs | Failures |
|---|---|---|
| As before | 5,000 | 2 killed after "8 succeeded", and 1 silent exit with 1 |
| Fixed addresses, and the unwinder loaded at the start | 5,000 | 1 SIGSEGV after "8 succeeded" |
| Fixed addresses, and no unwinding | 7,306 | None |

At such rates these counts support the causes, and do not prove that none is left.
