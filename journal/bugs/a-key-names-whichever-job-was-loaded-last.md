# `WORKER/KEY` named whichever job the home had loaded last

**Found by** a model that tested the client, in three ways.

**How it showed.** Once the outbox had begun a new segment, `status` said "it never will" of a key that had been freed
and then run, `fetch` saved a colleague's result in place of the user's own, and `wait` sent the request from before a
correction. `cancel`, `delete` and `sealrun://` resolved keys in the same way.

**Cause.** The home took the first saved job with the key for its holder, and asked nobody. "First" meant the order of
loading, which for history is that of random IDs.

**Fix.** One resolver, `core/keys.rs`. The worker or its mirrors are asked each time. Without an answer, the user's own
jobs come before a colleague's, and several candidates give `ambiguous_job`. So do pending requests for different work.
A cancel by key no longer rests on a saved job that never started. See [the decision](../which-job-a-key-names.md).

**Cost.** Each `WORKER/KEY` takes a round trip, or up to 3 s if the worker is silent. With the worker off, a repeated
`cancel WORKER/KEY` exits with 14 where it gave the saved 11.

**Tests.** `crates/client/tests/core/keys.rs`, and in `testing/regressions/client/`:
`status-says-never-will-of-a-reagent-that-ran.py`, `own-key-leads-to-a-colleagues-job.py` and
`wait-sends-the-request-that-was-corrected.py`.
Also `testing/regressions/client/a-source-or-a-cancel-by-key-takes-a-colleagues-job.py`, from a later model.
