# A full disk timed out a reagent whose log was spliced

**Found by** a model that reviewed the runner's fixes.

**How it showed.** Its shim held it up, and then killed it. No release had this.

**Cause.** A pipe counted as full from half of its bytes on, but 16 spliced lines fill one.

**Fix.** A reagent's timeout stands still whenever its logs cannot be saved.

**Cost.** A reagent that itself fills the disk needs a cancel.

**Test.** `testing/regressions/runner/a-full-disk-times-out-a-reagent-whose-log-is-spliced.py`.
