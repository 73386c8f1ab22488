# Verdicts by rule

**Problem.** Up to 0.4.0 a shim judged left-over processes by what they seemed to do: their CPU time, bytes written, open files, system
calls and signal handlers. Each review found a program that fooled one of those signs, and each new sign failed a sound task. At the
release, three scripts showed a success with cut output, six showed a whole run that did not succeed, and a fresh look found two more.
The signs cannot work. A process that waits for input and will then save looks just like one whose input never comes.

**Decision.** `Verdict` reads exit statuses, names, when each process lost its parent, and the task's settings. What only the task's author
knows, the author says, in `daemons`. [The manual](../docs/tasks.md#how-a-job-ends) has the rules. All their timing is in the state machine, so the
simulator plays 18 endings to it, and each rule has a mutant.

## Whose signal was it?

| Option | Result |
|---|---|
| Excuse every stop signal. | A prototype did. It signs a success for a writer that an outsider or the kernel killed, which 0.4.0 did not. |
| Excuse none. | `helper & work; kill $!` would fail whenever the shell exits before it has reaped the helper. Not built. |
| Learn the sender from a seccomp listener. | Tried in a prototype. A task's own `kill` could then fail with EINTR. |
| Excuse polite signals in the `stop_grace` after the command's exit. | Too lenient and too strict, by the tests that we had. It excuses a writer that detached an hour ago, if it dies just then. And `timeout 2 sh -c 'a; b'` fails, since `a` dies as an orphan before the command exits. Not built. |
| **That, only for processes that the command's exit orphaned; and at any time for one that ends within 250 ms of its parent.** | Chosen. Every script in which an outsider stops a writer fails its job, and the usual idioms succeed. |

The shim lists its children ten times a second, which is how it knows when each lost its parent. With no tolerance, a look that fell
between two deaths from one signal would fail a sound job now and then.

The tolerance has a price. An outsider's polite signal is excused if it comes within about 0.4 s of a writer's detaching. 0.4.0 looked once a
second, so it excused that most of the time, and SIGKILL too.

## Other choices

- **Only the shim's own children are named.** A daemon's children are its business, or a task would have to list every `sleep` in a polling script.
- **Daemons are stopped once only they have been seen for 250 ms.** A new process has its parent's name until its exec.
- **A bare `sleep` is no longer built in.** The agents are, since they hold no result by design.
- **The master of a shared SSH connection is known by its title.** `daemons = ["ssh"]` would also stop a client that is fetching a result.
- **`worker check` can only guess** which tasks need the line, from `linger` and some words in their scripts. That is advice, and no verdict rests on it.

## What it costs

Some tasks that succeeded need a `daemons` line: those that leave an idle server under `linger`, stop a helper with SIGKILL, stop a
process that had detached itself, or signal a wrapper whose program then parks for a while. Their jobs fail with their output, and with that line in the note. A
forgotten daemon holds its slot for an hour, where it held it for a minute.
