# A tracer for each slot

This was tried and not taken. A model built the prototype and measured it at bc8a5821, on an overloaded machine.

## The problem

A shim learns how a process ended only if that process outlives its parent, and never learns who sent a signal. So [the verdict](verdicts-by-rule.md)
guesses. Some sound tasks fail, such as one that kills its helper, and some cut runs succeed, such as `producer | gzip` after the producer was killed.

## The idea

Trace every process of a job with ptrace, and stop it only at forks, signals and `kill -9`. A seccomp filter catches that last call, since SIGKILL has no
stop at its delivery. One rule then serves, with no timers: a job does not succeed if a process crashes, is signalled from outside, or fails as an orphan that the job did not stop.

[The prototype](a-tracer-for-each-slot.c) wraps a task's command. [Its script](a-tracer-for-each-slot-cases.txt) ran 22 tasks on a real worker, with and without it. To repeat
that, compile the C file, name the program in `WITNESS`, and run the script with the rig of `testing/regressions`.

## What it showed

The cases were chosen to be hard, so these are no rates.

| | The shim alone | Traced |
|---|---|---|
| Sound tasks that fail, of 14 | 4 | 2 |
| Cut runs that succeed, of 8 | 8 | 3 |

| Case | The shim alone | Traced |
|---|---|---|
| Sound: `kill -9 $!`, a detached server that is stopped later, a helper that inherits a pipe, and TERM then KILL of a group | Fail | Succeed |
| Sound: a crash that the script handles, and `strace` in the task | Succeed | **Fail** |
| Cut: a reaped `gzip` dies of SIGXFSZ, a pipe's producer or a writer is killed, an outsider stops a writer at the exit, and SIGTERM reaches a task that exits with 0 | Succeed | Fail |
| Cut: a helper exits with 1 and its script ignores that, in three forms | Succeed | **Succeed** |

Python, R, Java and Node ran under it. It cost 60 to 220 µs a job, and 3 to 7% on a script of 500 forks.

A variant (`-DGUESS=1`) also judged the exit codes of a shell's background jobs, which it knew by their ignoring SIGINT. It caught two of the last three cases. The model reported that it
also missed some subshells and failed a task that had handled its error, but the saved output has neither case.

## Why it was not taken

- A process can have only one tracer, so `strace`, gdb and LeakSanitizer failed under it. Those tasks would need a setting, and so the old rules would have to stay too.
- It was never tried with containers or GPUs, and it misses signals that are taken by `sigwait`.
- Every fork and signal of an instrument's software would wait for our process.
- Its likeliest case is a kill for lack of memory, which [a cgroup for each slot](slot-cgroups.md) catches without any of that.

It was estimated to add 400 lines and delete 200. What it would have caught is [a stated limit](../docs/known-issues.md#a-job-can-succeed-with-damaged-output).
