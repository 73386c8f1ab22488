# Two sheets that started together ran a key on two workers

**Found by** a model that tested the known bugs.

**How it showed.** Neither `batch` was stopped.

**Cause.** The check for an open job on another worker was a turn of its own, so both passed it before either saved.

**Fix.** `Core::plan` makes that check, in the transaction that saves and after the workers' tasks are fetched. Each row
carries the workers to which its set gives its key, so a sheet that names two still means both.

**Cost.** None.

**Tests.** `testing/regressions/known/two-sheets-that-start-together-run-a-key-on-two-workers.py`.
