# A second recovery in the place of a renamed first calls a run lost

**Open.** Found by a model that tested the fixes to the runner and clocks.

**How it shows.** A recovered folder is renamed before its first start, and `recover` runs again. A finished reagent is signed `interrupted`, while its output lies in the renamed folder.

**Cause.** The first recovery moves the output inside its own folder, and `found_beside` looks only at neighbours that are named like run folders.

**Towards a fix.** Look also inside neighbours, for this worker's marker. Nothing was built, for lack of time.

**Test.** `testing/regressions/runner/a-second-recover-in-the-place-of-a-renamed-first-calls-a-run-lost.py` is expected to fail.
