# An old backup and a lost relay hide a worker's own mirrors

**Found by** the model that fixed [restores after a move](a-restored-worker-did-not-find-its-moved-journal.md), and
reproduced on real processes by another.

**How it shows.** A worker was restored from before its move to the lab's mirrors and rebooted, and the relay had lost
every disk meanwhile. It ran a key again, although the lab's mirrors were up. A task with `require_key` did not run.

**Cause.** Only the relay's mirrors had the redirect, so the worker began a new epoch.

**Open.** Nothing else that the worker can find names those mirrors.

**Tests,** in `testing/regressions/`, which are expected to fail:

- `operator/restore-from-before-own-mirrors-and-a-lost-relay-run-twice.py`
