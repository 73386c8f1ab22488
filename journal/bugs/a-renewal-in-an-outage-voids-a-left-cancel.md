# A grant that was renewed in time dropped a left cancel

**Found by** a model that tested the core.

**How it showed.** A worker came back past a grant's old end, and could not read the roster for over 10 s. It dropped
that user's left cancel, and later ran the reagent. It also refused their result to a pipeline's step, which failed.

**Cause.** The grant ends for calls on the stale roster, and [only the queue waited](a-renewed-grant-loses-its-queue-in-an-outage.md)
for news of a renewal.

**Fix.** That user's left wishes and permits wait for the read too.

**Limit.** The renewed grant has a new ID, so a job that was left under the old one is refused, with its key unspent.

**Test.** `testing/regressions/fleet/renewal-in-an-outage-voids-a-left-cancel.py`.
