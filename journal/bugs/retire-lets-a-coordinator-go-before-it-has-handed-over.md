# `worker retire` lets a coordinator's host go before it has handed over, and the fleet's reagents stop

**Open.** A model found it on the real programs. Its script has the same name, and the fix below is only proposed.

**Kind:** hang

**Needs:** plain use, on a slow line

**Promise:** FLEET-4 and OPS-23: a move keeps the keys, and "Give up a machine or its disk" works as printed.

**Shows:** A fleet has 4,000 keys, and the new host a line of 12 kB/s, which stands in for far more keys on a better one. `fleet coordinator far` exits with 0 after its brief wait, although it prints that `far` does not answer. `worker retire` of the old host exits with 0, and its folder is thrown away. With the line fast again, reagents wait for good: `far` "is fetching the keys from hub". `fleet remove hub` is only left. The advice is `--recover`, which waits for every worker. Every run failed. This was a lead of `operator`.

**Cause:** `Admin::coordinator` (cli/src/commands/fleet/coordinator.rs) is late only with `--wait`, which the guide omits. `retire` (worker/src/shell/stopping.rs) does not look at the book's office.

**Fix:** Exit with 14 from a move until the new host has the keys. Have `retire` fail while a successor has yet to confirm that.
