# `rotate-key` failed once one of three hosts had been replaced

**Found by** a model that tested the core of 0.6.0.

**How it showed.** The command always waited in vain for an address that no listing shows.

**Cause.** That was the former shared coordinator, which the home had pinned without a name, and took for a worker with a grant to move.

**Fix.** The command passes over every address that a roster knows as a shared coordinator.

**Test.** `fleet/rotate-key-fails-once-one-of-three-hosts-has-been-replaced`.
