# A worker under a new name missed its run folder

**Found by** a model, on real processes.

**How it showed.** A reagent's job ended while its worker was off. The worker was recovered into a folder of another name, or both folders were moved and
the worker's was renamed. It signed `interrupted` with no output, although the whole result lay in the run folder beside it.

**Cause.** It looked only where its folder pointed, and under its own name.

**Fix.** A worker whose folder points nowhere takes over any run folder beside it that names its address. It copies one that another folder still uses.

**Test.** `testing/regressions/runner/worker-under-a-new-name-misses-its-run-folder.py`.
