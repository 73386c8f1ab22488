# `fleet cancel` finds only 200 of a worker's jobs by the IDs that sealrun prints

**Open.** A model found it on the real programs. Its script has the same name, and the fix below is only proposed.

**Kind:** broken promise

**Needs:** plain use

**Promise:** FLEET-17 and OPS-23: `fleet cancel WORKER JOB` acts from afar, and takes the start of an ID.

**Shows:** A worker has 400 queued jobs. `fleet cancel seq ID`, with the 12 digits that commands print, fails with "nothing under `unfinished` … matches" for every job beyond the 200 lowest IDs. So the administrator is told that a waiting job is not there, and it runs. `fleet status` cannot give the whole ID either. With 150 jobs it works. 3 of 3 runs failed. By the code, a short prefix that is ambiguous across the 200th job cancels the listed one.

**Cause:** `worker/src/machine/fleet/mod.rs`, `fleet_status`, lists the first `LISTED_JOBS` by ID and does not say that it cut the list. `cli/src/commands/fleet/mod.rs`, `pick`, takes it for whole.

**Fix:** have the worker resolve the prefix, as `worker cancel` does.
