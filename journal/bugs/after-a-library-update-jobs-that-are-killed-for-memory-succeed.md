# After a library update, jobs that were killed for memory succeeded

**Found by** a model that ran `needrestart` under a running job.

**How it showed.** `sealrun-slots@` failed with 219/CGROUP and stayed so. Later jobs ran with no cgroup, so one whose producer was killed succeeded, and limits did not apply.

**Cause.** Linux lets no process into a cgroup that passes a controller down, so the unit cannot start while a slot is in use. The worker looked for the unit once, and then went on without it.

**Fix.** Each shim looks for the unit as it starts, and takes no job without it. While no shim is ready, the runner keeps trying and the worker's gate holds the queue, with the reason in `status` and `doctor`.
Only a system without cgroup v2's memory controller or D-Bus runs jobs without cgroups. The unit has `Restart=always`, so it comes back once its slots are empty.

A wrong guess was that shims could enter the unit while it waits to restart: systemd 252 answers "Access denied". `RefuseManualStop` and an exception for needrestart would each have covered one trigger.

**Cost.** After both units are restarted under a job, no other job starts until the running ones have ended. A unit with another `User`, or without `Delegate=yes`, now holds jobs where it gave a warning.

**Tests.** Two cases of `testing/systemd`: `every_unit_restarts_under_a_running_job` and `no_cgroup_is_used_without_proof_that_it_was_delegated`.
