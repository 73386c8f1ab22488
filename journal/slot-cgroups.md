# A cgroup for each slot

**Problem.** [A job succeeded after a kill for lack of memory](bugs/a-helper-that-is-killed-for-memory-lets-its-job-succeed.md), which
is the likeliest way for a helper to die unseen. Linux counts such kills for each cgroup that has the memory controller.

| Option | Verdict |
|---|---|
| The machine's count in `/proc/vmstat`, or the unit's. | Not built. A stranger's kill, or another job's, would fail a sound run. |
| `Delegate=yes` on the worker's unit, with the slots below it. | **Failed.** A cgroup that passes a controller down may hold no process, and systemd starts the unit's process there. A small unit of that shape could not restart while a slot was in use: it ended with status 219 on systemd 252, and with `resources` on 257. |
| The same with `DelegateSubgroup`. | That restart worked on 257. But 252, which Debian 12 has, ignores the setting and failed as before. |
| Turn the controller off whenever the worker stops. | Not built. The counts would go with it, and so would any limits, just while jobs run on alone. |
| Put the slots in `sealrun-jobs@`. | Not built. It starts after the worker, so the first jobs would race with it, and restarting it at an upgrade waits for every job. |
| **A unit of their own, `sealrun-slots@`.** | Chosen. It never needs a restart, and the worker's unit stays a leaf. |

**How it works.** The worker's unit names the other in `SEALRUN_SLOTS_UNIT`. The worker touches that cgroup only if systemd says that it is
delegated and it belongs to the worker's account. Being able to write to a cgroup proves nothing, since root can write to all of them.
An account cannot move a process between two units, so each shim asks systemd to, by one run of `busctl` as it starts. A shim that cannot
get in takes no job. Tasks inherit the cgroup, so a job costs one read of `memory.events`. The sandbox lets tasks only read the tree, since
they could otherwise freeze or kill each other through it.

**Cost.** Settings that act on a cgroup must move from the worker's unit to the new one. If that unit is stopped while jobs run, it cannot
start again until they have ended, and a worker that starts meanwhile warns and uses no cgroups.

**What is left.** A worker outside these units, or on cgroup v1, has only the exit code. So has one whose killer is outside the kernel.
