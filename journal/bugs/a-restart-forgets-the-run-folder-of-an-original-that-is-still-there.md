# A restart forgot the run folder of an original that was still there

**Found by** a model that reviewed the runner's fixes.

**How it showed.** A finished reagent was `interrupted` and empty if its worker's replacement had been stopped once.

**Cause.** A folder that was found through its shims was not noted by name. And a start that never reached the journal counted as the first.

**Fix.** The name is noted, and a run folder counts as new until a worker has served from it.

**Cost.** None.

**Test.** `testing/regressions/runner/a-restart-forgets-the-run-folder-of-an-original-that-is-still-there.py`.
