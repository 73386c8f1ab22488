# A worker with its own mirrors took a place on the relay

**Found by** a model that reviewed the fixes to the journal. No release had it.

**How it showed.** An institute had one place. A worker that only ever used its lab's mirrors took it, and the one worker
that needed the relay's never started.

**Cause.** The redirect to the lab's mirrors was admitted like a journal. A redirect that a peer had copied also counted
as a place, unasked.

**Fix.** A redirect needs a login, and neither takes nor gives a place.

**Cost.** Redirects have a bound of their own: 20,000 for each institute, or its places if those are more. That count
begins anew when a node restarts. The mirror's limit on all its workers still holds.

**Tests.** `a_redirect_needs_a_login_and_neither_takes_nor_gives_a_place` in `crates/relay/tests/sockets/quotas.rs`;
`testing/regressions/relay/a-worker-with-its-own-mirrors-takes-a-place-on-the-relay.py`.
