# A recovery by root under another parent forgets a finished run's folder

**Found by** a model that tested the runner's fixes.

**How it showed.** The reagent was signed `interrupted` with no files. Its whole result stays in the former run folder.

**Cause.** Root does not trust that folder, but the recovery still journals the new one in its place.

**Fix.** A recovery leaves that record to the worker's first start, which has the right account.

**Cost.** That start may wait 15 s for a former disk that is silent, as the recovery did.

**Test.** `testing/regressions/limits/recover-by-root-elsewhere-forgets-the-run-folder-of-a-finished-run.py`.
