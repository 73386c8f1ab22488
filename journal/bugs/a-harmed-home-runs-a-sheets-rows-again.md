# A harmed home ran a sheet's rows again

**Found by** a model that read the open bugs about homes, and tried six harms on the real programs.

**How it showed.** Every row without a key ran twice after two kinds of `rsync --delete`, after a restore, on a second machine, on two machines
at once, and when two machines each left the sheet for a worker that was off.

**Cause.** Only the home knew which job such a row had, and in each case the files that said so were absent.

**Fix.** [The worker remembers rows](../workers-remember-rows.md), and `repair` refills a home from its workers.

**Tests.** `a-harmed-home-runs-a-sheets-rows-again.py`, `a-harmed-home-mixes-up-plates-and-reruns.py` and `repair-leaves-a-home-without-its-jobs.py`
in `testing/regressions/client`, the worker's stories in `rows.rs`, and the simulator's in `story/sheets/harms.rs`.
