# `worker recover POOL` hangs, and stops the pool on its running host

**Open.** A model found it on the real programs. Its script has the same name, and the fix below is only proposed.

**Kind:** hang

**Needs:** plain use

**Promise:** POOL-18 and CORE-3: a pool comes back with its host, and every accepted job ends. OPS-23.

**Shows:** `sealrun workers` lists a pool like a worker. A coordinator that "lacks the spent keys of cpu" says to start that worker, and the guide says to rebuild one that has no folder. `worker recover --dir X cpu` is not refused. With an open job in the pool it does not end. It fences the pool inside the sound host, so the pool stays down even after a restart, and its job stays `accepted`. Only the host's log names the way out, `worker release`. Every run failed. This was a lead of `operator`.

**Cause:** `recover` (cli/src/commands/admin/mod.rs) takes any known name, and a pool seals its key to the administrators like any worker. From reading, `is_done` (worker/src/shell/stopping.rs) then waits for the jobs on the pool's members.

**Fix:** Refuse a pool's or shared coordinator's name or address before the election, and name its host. Have `fleet status` say that a pool is fenced.
