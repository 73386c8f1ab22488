# After `rotate-key`, an owner who is no administrator could not recover their worker

**Found by** a model that tested the operator's tools. 0.3.0 has it too.

**How it showed.** The owner of a fleet's worker changed keys while it was off, and its disk died. `worker recover` found no
keys for the new identity.

**Cause.** A fleet's worker learns of the new key only when it runs, and the home saves copies only for administrators.

**Fix.** If the mirrors have nothing for the present key, `worker recover` asks with each earlier one that the home keeps. The
mirrors still decide, so a removed administrator gains nothing.

**Test.** `testing/regressions/fleet/rotate-key-locks-an-owner-out-of-recovering-a-fleets-worker.py`.
