# A restored worker ran with the backup's slots and sandbox

**Found by** two models, which tested the core and the operator's tools.

**How it showed.** `worker.toml` said `slots = 1` and named a folder in `hide`, yet three jobs drove the instrument at
once, and a task read that folder.

**Cause.** The runner is made before the journal is read.

**Fix.** The worker writes the journal's settings and replaces its process, before it records or starts anything.

**Cost.** A second election at such a start.

**Tests.** The story `a_restored_worker_starts_again_with_the_journals_slots`, and
`testing/regressions/core/restored-slots-and-hide-not-applied.py`,
`testing/regressions/operator/restore-keeps-the-backups-sandbox-and-slots.py`.
