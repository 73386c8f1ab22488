# A restart forgot a revocation that the worker "already obeyed"

**Found by** a model that tested the core.

**How it showed.** The worker had started during an outage. Its owner revoked Bob and restarted it in good order, and
Bob's reagent ran.

**Cause.** Until it serves, a worker held commands only in memory.

**Fix.** A revocation, pause or cancel is kept in the folder's `unconfirmed/` until it is answered, and is given again
first at the next start.

**Cost.** A synced file for each such command.

**Tests.** `testing/regressions/core/revocation-in-an-outage-is-forgotten.py`.
