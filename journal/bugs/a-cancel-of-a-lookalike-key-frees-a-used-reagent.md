# A cancel of `7` sent the used reagent `007` elsewhere

- **Found by.** A model that reviewed the client's fixes.
- **How it showed.** After `007` ran, `cancel lab/7` said that it never will, and that the work may go to another worker.
  And the refusal of `7` advised typing the same key again.
- **Cause.** Only requests to run were checked for [lookalikes](../lookalike-keys.md). The advice was written for invisible characters.
- **Fix.** An outcome has the worker's scope only if no lookalike has run or may yet, and its number is neither rounded nor
  ambiguous. The advice points to the worker's reason.
- **Cost.** Up to 34 more lookups in memory when a reagent's job ends.
- **Tests.** `a_cancel_of_a_lookalike_sends_no_used_reagent_elsewhere` in `crates/worker/tests/stories`.
