# Joining a fleet undid a local revocation

- **Found by.** A model that reviewed the worker's fixes.
- **How it showed.** A worker revoked a user, and then joined a fleet that he was already in. He spent a reagent there.
- **Cause.** A local word was recorded only for a live grant, or once there was a roster.
- **Fix.** With a fleet's first roster, the worker records its earlier revocations too. A new invitation still undoes
  one.
- **Cost.** None. A worker that joined under an earlier release must revoke such a user again.
- **Tests.** `a_local_revocation_holds_when_the_worker_joins_a_fleet`, and
  `testing/regressions/fleet/earlier-local-revoke-is-undone-by-joining-a-fleet.py`.
