# A sheet's cancel turned an analysis's key into a reagent's

**Found by** a model that tested 0.6.0.

**How it showed.** `batch --cancel` met a row that had not been sent. Its retry failed, and could never be retried. A colleague's analysis with that key got `conflict`.

**Cause.** A cancel by key named no task, so it spent the key for the whole worker, and each replacement kept that scope.

**Fix.** A sheet's cancel names its row's task, and the key stays its user's own if that task has never had `require_key`. Taking the scope from the
replacement's task would be unsafe: the cancel has told everybody that the key never runs here, so a reagent may have moved.

**Cost.** One optional field in a request, and one on a card. `cancel WORKER/KEY` has no task to name, and still spends the key for everybody.

**Tests.** `client/a-cancel-turns-an-analysis-key-into-a-reagents`, and `a_cancel_by_key_for_an_analysis_leaves_the_key_its_users_own`.
