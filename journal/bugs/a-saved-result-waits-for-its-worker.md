# A saved large result is served by nobody while its worker is off

**Found by** the developers, and reproduced on real processes by a model.

**How it shows.** Every mirror was up and had what it should, but `fetch` timed out. The worker had stopped while only
former members had the result, or before the holders heard of a compaction, or the user was one of 3,600. A holder that
was rolled back beside an idle worker was tried too, and was mended within 20 s.

**Cause.** A former member serves only its worker. A holder refuses a blob whose list of readers is older than its log.
The policy has room for about 3,000 readers, and drops those whose addresses sort last.

**Fixed, for compaction.** A trim waits until the holders have the new lists. It gives up after 60 s only if the journal is
short of space. So while no mirror answers about blobs, expired jobs stay past their retention. The test is
`testing/regressions/results/result-waits-for-a-worker-that-stopped-as-it-compacted.py`.

**Open. A lead.** A former member could check the policy with its successors, and serve. That has not been tried: it needs
a new exchange between mirrors, without which a former member would serve users who were revoked after the move. `worker allow` could refuse a user who does not fit, or the policy could span entries.

**Tests,** in `testing/regressions/`, which are expected to fail:

- `results/result-on-former-members-waits-for-its-worker.py`
- `results/user-beyond-the-policys-room-waits-for-the-worker.py`
