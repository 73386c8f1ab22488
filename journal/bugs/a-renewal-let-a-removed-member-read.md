# A group's renewal let a removed member read again

**Found by** a model that reviewed the fixes to mirrors and fleets. No release had it.

**How it showed.** A person's access ended while the worker was off. They were revoked, taken out of their group or
replaced, and the grant was renewed for the others. The mirrors then served them their results again.

**Cause.** [The tag of a renewal](a-renewed-user-cannot-collect-while-the-worker-is-off.md) named a grant, and not who held it.

**Fix.** A reader's end has a second tag, of their address and the grant's person or group. A roster lists that only for the
present key of a present holder, and the mirrors need both.

**Tried.** One tag for each holder of each grant. Another model showed that 140 people on 70 workers left no room for any.

**Cost.** About 10 bytes of the roster for each holder. Where that does not fit, renewals wait for the worker.

**Tests,** in `testing/regressions/fleet/`: `renewal-of-a-group-lets-a-removed-member-read.py` and `renewal-is-ignored-in-a-large-fleet.py`.
