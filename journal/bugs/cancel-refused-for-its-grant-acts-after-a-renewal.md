# A cancel that was refused for its grant kills a later run

- **Found by.** A model that tested the core.
- **How it showed.** A left cancel by key was refused, since its user's grant had ended. The user was allowed again and
  ran the key. A node came back with its copy of the cancel, and the run was killed.
- **Cause.** That refusal had no record, since an ended grant never returns. But a cancel by key counts under a later grant.
- **Fix.** The refusal of a left cancel by key is recorded, and its former user may read it. One that is only sent
  gets *unknown*, since a revoked user could fill the journal with records. The simulator found that half.
- **Test.** `testing/regressions/core/cancel-refused-for-its-grant-acts-after-a-renewal.py`, and the mutant
  `cancel-is-refused-with-no-record`.
