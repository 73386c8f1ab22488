# A task can change the worker's modes, or see another job's arguments (a stated limit)

**In 0.5.0.** The manual states what is left as a limit, and the script checks what does happen. The rest of this page is how it stood in 0.4.0.

**Found by** the developers, and reproduced on real processes by a model.

**How it shows.** Where no namespace could be made, a task set the mode of the worker's key to 666. Under an ordinary
account, one user's task listed a parameter of another's job.

**Cause.** Landlock has no right for modes. An ordinary account's sandbox shares `/proc` with the other jobs.

**Fix.** The worker closes its folder and its key to other accounts again as each job ends, and every 2 s. That repairs
the change and does not prevent it: without a mount namespace, Linux cannot refuse a `chmod` by its path.

**Open.** The arguments. An ordinary account may mount a `/proc` only for a PID namespace of its own, and that
[let two jobs take one instrument's lock](../vouching-for-output.md#other-jobs-arguments). Covering `/proc` would break
`/proc/self`, and so most runtimes. A Landlock rule names a folder that exists already, so it could open the task's own
entry but not its children's. The namespace was tried and failed, and the other two were only argued.

**Tests,** in `testing/regressions/runner/`: `task-changes-the-modes-of-the-workers-files.py`, and
`task-sees-another-jobs-arguments.py`.
