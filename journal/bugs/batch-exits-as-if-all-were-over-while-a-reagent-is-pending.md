# `batch` exited as if every row were over while a reagent was pending

**Found by** a model that tested 0.6.0, on real processes.

**How it showed.** One row had failed, and another was held back. `batch` exited with the first one's 10, which a script reads as final.

**Cause.** A row that was held back, or could not be left, counted as an error but not as open.

**Fix.** It counts as both, so the code is 14.

**Cost.** A sheet that the mirrors have no room for now gives 14 and not 1.

**Test.** The script of this name.
