# A start waited in silence for mirrors that are gone

**Found by** a model that tested the operator's tools.

**How it showed.** A restored worker copied its present log, and then waited for ever for the mirrors in the backup's
`worker.toml`. `worker recover` from the last of a lab's mirrors hung without a word.

**Cause.** The file's list was counted although a later log named other mirrors of the lab's own. A wait for votes was
never logged, and `worker mirrors --declare-dead` failed at its last step when there was no `worker.toml` yet.

**Fix.** Such a log's members count in place of the list. Every wait that needs somebody's help is logged, with the
silent mirrors and the way out, and that command works during a recovery.

**Cost.** None.

**Tests.** `crates/journal/tests/journal/moves.rs`; in `testing/regressions/operator/`,
`restore-waits-for-mirrors-that-were-replaced.py` and `recover-from-the-last-own-mirror-hangs.py`.
