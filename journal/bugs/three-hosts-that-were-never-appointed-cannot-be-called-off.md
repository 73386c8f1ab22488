# Three hosts that were never appointed cannot be called off, and hold up `retire` and every census

**Open.** A model found it on the real programs. Its script has the same name, and the fix below is only proposed.

**Kind:** hang

**Needs:** one ordinary fault (a node is down), or two releases

**Promise:** HOSTS-9, HOSTS-11, OPS-7 and FLEET-4.

**Shows:** `fleet coordinator a b hub` exits with 14: "the coordinator has not moved". The administrator stays with `hub`, but the new coordinator remains in the roster. `fleet coordinator hub` succeeds and does not end it. `worker retire` then refuses on `b`, for good, since it "keeps one of three copies". If the first host runs 0.5.0, the unused coordinator never starts. Once `hub` has been rebuilt, all reagents wait for the keys of "a+b+hub" although every worker is on, until `--without`. `fleet coordinator` also keeps advising `mirror vouch`, and took up to 30 s. 3 of 3 runs failed in both cases.

**Cause:** `protocol/src/fleet/hosts.rs`. `replaced_coordinators` takes only those that `has_appointed`. Only naming three other hosts ends the rest, and `remove_worker` refuses their names. `Book::lacks` awaits them, though they cannot have a key.

**Fix:** naming one host ends every other shared coordinator, and no census awaits one that was never appointed.
