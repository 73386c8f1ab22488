# A restored worker did not find its moved journal

**Found by** a model that tested the core, and one that tested the operator's tools.

**How it showed.** A worker that was restored from a backup began a new epoch, and ran a spent key again, although its
present mirrors were up. They had been moved twice since the backup, or the relay's disks had been replaced after a move
to the lab's own.

**Cause.** Successors were taken only from the backup's own members. And only the retired mirrors knew them.

**Fix.** Successors that are news to the log are taken from any mirror. A worker with its own mirrors keeps a *redirect*
to them on every listed mirror. That is a record of its own, and no retirement: it drops nothing and moves no ballot, so
a stale copy of the worker can do no harm with it, and it has no say in a check of the policy.

The worker may be off while the disks are replaced, so the redirect is signed, and mirrors copy it with the registers.

**Not covered.** All of the relay's disks are lost together while the worker is off.

**Cost.** Such a worker sends heartbeats to the relay's mirrors too, and takes a worker's place on each.

**Tests.** `crates/journal/tests/journal/moves.rs`; `the_redirect_of_a_worker_that_is_off…` in `crates/mirror/tests`; in `testing/regressions/`,
`core/restore-after-two-moves-runs-twice.py`, `core/restore-after-disks-were-replaced-while-the-worker-was-off.py`,
`core/restore-after-former-mirrors-got-new-disks.py` and
`operator/restore-from-before-own-mirrors-runs-twice.py`.
