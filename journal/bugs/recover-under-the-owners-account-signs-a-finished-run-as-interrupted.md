# A recovery under the owner's account signed a finished run as interrupted

**Found by** a model that tested the operator's tools.

**How it showed.** Root recovered another account's worker. A reagent whose whole result lay in the run folder ended `interrupted`, with no files.

**Cause.** The recovery did not trust that folder, and settled the job for good.

**Fix.** A recovery leaves a started job of which it finds nothing to the first real start.

**Cost.** Its user hears of the interruption only then. A job whose output was already hashed is still settled by the recovery.

**Test.** `testing/regressions/runner/recover-under-the-owners-account-signs-a-finished-run-as-interrupted.py`.
