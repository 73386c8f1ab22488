# A result that was saved behind an input's link ran its sheet again

**Found by** a model that tested the clients.

**How it showed.** An input folder had a link to a run's folder, and `--out` lay in that. Each repeat of the sheet ran its row again.

**Cause.** Inputs are read through their links, but `--out` was compared only with the folder that was named.

**Fix.** The scan of the inputs also compares it with each folder that they link to.

**Test.** `testing/regressions/client/a-result-saved-behind-an-inputs-link-runs-its-sheet-again.py`.
