# A group's renewal let a removed member read again

**Found by** a model that reviewed the fixes to mirrors and fleets. No release had it.

**How it showed.** A person's access ended while the worker was off. They were revoked, taken out of their group or
replaced, and the grant was renewed for the others. The mirrors then served them their results again.

**Cause.** [The tag of a renewal](a-renewed-user-cannot-collect-while-the-worker-is-off.md) named a grant, and not who held it.

**Fix.** The tag covers the holder's address, and a roster lists it only for the present key of a present holder.

**Cost.** About 18 bytes of the roster for each holder of each dated grant. Where that does not fit, renewals wait for the worker.

**Test.** `testing/regressions/fleet/renewal-of-a-group-lets-a-removed-member-read.py`.
