# An old backup and a lost relay hide a worker's own mirrors

**Found by** the model that fixed [restores after a move](a-restored-worker-did-not-find-its-moved-journal.md), and
reproduced on real processes by another.

**How it shows.** A worker was restored from before its move to the lab's mirrors and rebooted, and the relay had lost
every disk meanwhile. It ran a key again, although the lab's mirrors were up. A task with `require_key` did not run.

**Cause.** Only the relay's mirrors had the redirect, so the worker began a new epoch.

**Fix.** Nothing else that the worker can find names those mirrors, but it knows that nobody vouches for its disk. The pause
that follows now holds every job with a key, until the owner recovers the worker with `--mirror` or resumes it.

**Cost.** The same holds for an intact worker that was rebooted while the relay was rebuilt.

**Tests.** `a_worker_that_outlives_its_mirrors…` in the simulator, and
`testing/regressions/operator/restore-from-before-own-mirrors-and-a-lost-relay-run-twice.py`.
