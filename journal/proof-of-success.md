# Success needs proof

**Problem.** A job succeeded whenever its task exited with 0 and nothing looked wrong. Testers found ten ways past those looks. A job now succeeds
only if its processes ended by themselves, or as its task's own settings allow.

## Idle processes

| Option | Verdict |
|---|---|
| Take a process that left its session for a daemon | What 0.3.0 did. `setsid sh -c 'sleep 15; save'` looks the same. |
| Ask whether it has `SEALRUN_OUT` in its environment | Every process has, `ssh-agent` too. |
| Fail for every stop, even with `linger` | No task could then use a daemon. |
| **Fail for every stop, unless `linger` says that idle processes can go** | Chosen. It deletes the guess, and breaks tasks that left a daemon without saying so. |

## A shutdown

A task may answer SIGTERM by parking its instrument and exiting with 0, so its exit says nothing. The shim gets the same signal, and that is the evidence.
But `pkill sealrun` reaches shims and no task, and should not spoil a run of two days.

| Option | Verdict |
|---|---|
| Doubt only jobs that end soon after the signal | Parking may take any time, and a unit may wait for ever. |
| Look afterwards whether the task survived without a handler | A handler may have removed itself, as Node's `once` does. |
| **Clear the doubt if the task had no handler before the signal, and is alive 2 s later** | Chosen. The signal would have killed it. |
| **Clear it too if that task, seen without a handler since, exits by itself over 1 s after the signal** | Added. A sooner exit may only mean that the signal reached a child first. |
| Clear it if some child without a handler survives | It would spare a script with `trap ... EXIT`. But `pkill -f sealrun` reaches a task by its paths and not its children, and a run that parked would succeed. |

If the task dies and is reported before the shim's own signal comes, the job is `failed` or, after an exit with 0, `succeeded`. A kill of a whole control
group usually takes the shim first, as the older process, and systemd's last step stops all processes before it signals any.

An outside SIGTERM of an orphan while the task still runs is excused unless it has a result open, since the task may have sent it, and the shim is not told the sender.
[Seccomp could tell it](bugs/a-job-can-succeed-with-its-output-cut-short.md), but that was not built.

## A renamed folder

Every job under a rename is interrupted. At first a task that worked by relative paths succeeded, as the outside check demanded. But
nothing shows that a task used no full path as well, so that [let cut runs succeed](bugs/a-job-can-succeed-with-its-output-cut-short.md).
The check now demands that such a job runs to its end and that all its output comes back, and allows `interrupted`, as its promise does.
