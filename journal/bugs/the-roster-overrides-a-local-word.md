# The roster overrode a local limit or revocation

**Found by** a model that tested fleets.

**How it showed.** A `worker allow` that came before the invitation or said what the roster did, or a `worker revoke` of
somebody whose grant had run out, was lost at the next change of the roster.

**Cause.** The local word was inferred from a grant that differed from the roster's.

**Fix.** It is recorded with the grant. See [the design](../local-word.md).

**Cost.** A limited local grant from before the invitation is now a limit. The roster used to widen it.

**Tests.** `crates/worker/tests/stories/fleet/local.rs`, `a_local_revocation_outlasts_a_new_grant_by_the_roster`, and
`testing/regressions/fleet/local-limit-or-revoke-is-overridden.py`.
