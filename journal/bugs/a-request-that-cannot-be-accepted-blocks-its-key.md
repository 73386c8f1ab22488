# A request that could never be accepted answered for its key

**Found by** a model that tested the client, in two ways.

**How it showed.** A keyed request that was never sent became `unknown` after ten days, and every repeat gave that, even
after another machine had run the key. A request whose sealed input was lost from `spool` made its repeats wait until
its deadline.

**Cause.** A repeat reused any request that had not been turned away.

**Fix.** Such a request, if it has no receipt, is followed by a new one, and the key ledger decides. That is safe only
in the ledger that would have judged the first, so the epoch and the grant must be the same. The longer-lived request
that `--leave` makes lacked that condition, and now has it.

**Cost.** None. After a change of epoch or grant, the repeat still gives the first request.

**Tests.** `a_keyed_request_that_was_too_old_to_judge_leaves_the_key_to_the_ledger`,
`a_pending_request_gets_no_longer_lived_twin_in_another_epoch`, and in `testing/regressions/client/`:
`unsent-request-hides-its-keys-job.py` and `lost-spool-blocks-the-key.py`.
