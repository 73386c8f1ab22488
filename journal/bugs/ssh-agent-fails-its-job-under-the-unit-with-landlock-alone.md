# With the shipped unit's `/proc` and Landlock alone, as on Ubuntu 24.04, every job that uses `ssh-agent` fails

Found by a model that tested the real programs. `testing/regressions/runner/ssh-agent-fails-its-job-under-the-unit-with-landlock-alone.py` shows it.

**What a user does.** The worker runs as an ordinary account that may make no namespaces, under the `/proc` of
`ProtectProc=ptraceable`. The script mounts that by hand, without systemd. A task starts `ssh-agent`, does its work and exits with 0.
docs/tasks.md says that the agents "need no entry".

**What they see.** If it leaves the agent, the job holds its slot for all of `linger`, by default an hour, and is then signed `failed`.
If it runs `ssh-agent -k`, it fails at once: "in the background, a process exited with 2". Both notes advise `daemons = ["a process"]`,
which would excuse every program that the shim cannot see.

**How often.** 3 of 3, both tasks. The control, with the usual `/proc`, passed 2 of 2.

**Cause.** `ssh-agent` makes itself undumpable. With `hidepid=ptraceable`, a shim with no user namespace of its own cannot then see
`/proc/PID`, even of its own child. `procfs::name` (runner/src/os/procfs.rs) falls back on "a process", which matches neither the
built-in agents nor a true name in `daemons`.

**Elsewhere.** By the code, any undumpable program is hidden too, such as one whose file is only executable. `children_of` misses its
children, so they get no SIGTERM. `has_started` stays false for it. `marked` cannot find it after its shim's death, so it outlives the outcome.

**Fix.** The unit also binds the machine's own `/proc` at a path that it names in `SEALRUN_WHOLE_PROC`. The worker and its shims read
about processes there, and the sandbox keeps tasks out of it. Dropping `ProtectProc` would have shown every task the other jobs' arguments.

**Tests.** The script now makes both of the unit's mounts, and checks that a task sees no other job's arguments through either.
`testing/systemd/run.py` does the same under systemd.
