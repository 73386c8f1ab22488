# A recovery by root under another parent forgets a finished run's folder

**Open.** Found by a model that tested the runner's fixes.

**How it showed.** The reagent was signed `interrupted` with no files. Its whole result stays in the former run folder.

**Cause.** By reading: root does not trust that folder, but the recovery still journals the new one in its place.

**Towards a fix.** None was tried. A recovery could leave that record to the worker's first start.

**Test.** `testing/regressions/limits/recover-by-root-elsewhere-forgets-the-run-folder-of-a-finished-run.py` is expected to fail.
