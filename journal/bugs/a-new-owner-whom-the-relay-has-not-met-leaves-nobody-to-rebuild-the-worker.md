# Handing a worker to an owner whom the relay has not met leaves nobody who can rebuild it

**Open.** A model found it on the real programs. Its script has the same name, and the fix below is only proposed.

**Kind:** loss

**Needs:** one ordinary fault (the stall needs none)

**Promise:** CORE-15 and OPS-3: one lost disk loses nothing, and `worker recover` brings back the queue and keys.

**Shows:** The new owner ran `sealrun init` while the relay was out of her reach, and sent her address. `worker allow owner ADDRESS --replace` exits with 0, and warns of nothing. From then until she first connects, the worker accepts nobody's jobs ("keys are not backed up yet"). If its disk dies meanwhile, neither owner can ever rebuild it, although all three mirrors are whole. Its accepted reagent never ends, and its spent keys are gone. Every run failed.

**Cause:** `obey_policy` (worker/src/machine/policy.rs) drops the former owner's envelope at once. The new one needs her public keys, which are only looked up afterwards. `Command::Allow` does not wait for that.

**Fix:** Refuse `allow owner` until the lookup has given her keys, and point to `worker invite owner --replace`, which brings them. Change the holder and her envelope in one policy.
