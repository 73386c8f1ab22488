# A task that filled the disk outlasted its timeout

**Found by** a model that reviewed the runner's fixes.

**How it showed.** A runaway task was never stopped. No release had this.

**Cause.** [Its timeout stood still](a-full-disk-stalls-a-task-until-its-timeout-fails-it.md) whenever its logs could not be saved.

**Fix.** It stands still only for a reagent.

**Cost.** Other tasks can time out on a full disk. A reagent that fills the disk needs a cancel.

**Test.** `testing/regressions/runner/a-task-that-fills-the-disk-outlasts-its-timeout-for-good.py`.
