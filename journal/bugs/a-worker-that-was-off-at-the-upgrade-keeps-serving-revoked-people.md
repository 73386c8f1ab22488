# The mirrors of a worker that had been off since 0.4.0 served revoked people

**Found by** a model that tested the operator's tools.

**How it showed.** She fetched results 35 s after `fleet revoke`.

**Cause.** Most policies of 0.4.0 name their fleet only in the administrators' backups. And a bulletin listed only the people whom
the log had seen live, which also left out revoked addresses and second revocations.

**Fix.** A mirror takes the fleet from the backups then. Every entry that an edit ends or revokes is listed.

**Test.** `testing/regressions/operator/a-worker-that-was-off-at-the-upgrade-keeps-serving-revoked-people.py`, and the story
`a_bulletin_lists_each_revocation_even_of_somebody_whom_only_the_workers_know`.

**Cost.** None known.
