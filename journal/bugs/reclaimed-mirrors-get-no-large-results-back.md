# Reclaimed mirrors got no large results back

**Found by** a model that tested the operator's tools.

**How it showed.** A suspended worker woke after `reclaim`. Its status was level, but five of six results were on no
mirror.

**Cause.** The mirror kept its address and its sessions, so the worker believed its old reports until the next audit.

**Fix.** When the journal sees that a mirror has forgotten the log, the blob store asks it about every blob.

**Cost.** None measured.

**Tests.** `a_worker_that_wakes_after_a_reclaim_sends_every_result_again`, and
`testing/regressions/operator/reclaimed-mirrors-get-no-large-results-back.py`.
