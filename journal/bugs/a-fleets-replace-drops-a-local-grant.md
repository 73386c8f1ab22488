# `fleet invite --replace` dropped a local grant

**Found by** a model that tested fleets.

**How it showed.** The new identity could neither read nor run on a worker where only a local grant had let the old one
in.

**Cause.** Only the local limit was carried over.

**Fix.** The local grant passes on too, unless a revocation came between.

**Cost.** None.

**Tests.** `a_new_laptop_gets_a_local_grant_unless_a_revocation_came_between`, and
`testing/regressions/fleet/fleet-replace-drops-local-grant.py`.
