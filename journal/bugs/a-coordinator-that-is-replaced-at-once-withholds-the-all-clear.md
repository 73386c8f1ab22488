# Three hosts that are replaced at once leave the whole relay without an all-clear

**Open.** A model found it on the real programs. Its script has the same name, and the fix below is only proposed.

**Kind:** hang

**Needs:** plain use

**Promise:** RELAY-8 and RELAY-11, HOSTS-9. docs/recovery.md lists the only cases in which a worker "stays listed", and this is none.

**Shows:** Run `fleet coordinator hub a b`, and straight afterwards `fleet coordinator hub a c` (or `hub`). Both exit with 0, and every machine is on. Every node now says "a result, an input or a left job has too few copies" of an address that the lab cannot find or run. It had not cleared after 100 s. So one customer's correction keeps the host from rebooting or replacing any disk, short of `reclaim --wipe`. With the all-clear awaited between the commands, it passes. A first command that is interrupted does the same. 3 of 3 runs failed.

**Cause:** a shared coordinator begins on the relay's mirrors, and hands over to its hosts'. `retire_replaced_coordinators` (`cli/…/fleet/hosts.rs`) ends it before it has retired those former members. The hosts' mirrors then turn away surveys about it (`shell/pools/mirror.rs`), so `is_short_of_copies` stays true.

**Fix:** count hosts as ready only once no former member is left, and retire those before a coordinator ends.
