# The `--again` for a keyless row spent a reagent on a second worker

**Found by** a model that tested the clients.

**How it showed.** A sheet had yesterday's wash, so `batch` advised `--again`. That also sent a key, which one worker
had spent, to another.

**Cause.** One option lifted both stops, and the second was never shown.

**Fix.** In a sheet with keyless rows, `--again` is for those alone. To send a key to a second worker, run its row by
itself.

**Test.** `testing/regressions/client/advice-for-a-keyless-row-spends-a-reagent-on-a-second-worker.py`.
