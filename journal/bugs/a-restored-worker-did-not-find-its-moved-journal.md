# A restored worker did not find its moved journal

**Found by** a model that tested the core, and one that tested the operator's tools.

**How it showed.** A worker that was restored from a backup began a new epoch, and ran a spent key again, although its
present mirrors were up. They had been moved twice since the backup, or the relay's disks had been replaced after a move
to the lab's own.

**Cause.** Successors were taken only from the backup's own members. And only the retired mirrors knew them.

**Fix.** Successors that are news to the log are taken from any mirror. A worker with its own mirrors keeps a *redirect*
to them on every listed mirror. That is a record of its own, and no retirement: it drops nothing and moves no ballot, so
a stale copy of the worker can do no harm with it, and it has no say in a check of the policy.

**Not covered.** A worker that stays off while every one of the relay's disks is replaced, and is then restored from
before the move. The mirrors would have to copy redirects to each other, as they do registers.

**Cost.** Such a worker sends heartbeats to the relay's mirrors too, and takes a worker's place on each.

**Tests.** `crates/journal/tests/journal/moves.rs`; in `testing/regressions/`,
`core/restore-after-two-moves-runs-twice.py`, `core/restore-after-former-mirrors-got-new-disks.py` and
`operator/restore-from-before-own-mirrors-runs-twice.py`.
