# `jobs --everywhere` listed nothing while a reagent ran

**Found by** a model that tested a facility's daily use.

**How it showed.** An identity whose grant had ended, or whose key was rotated, got an empty list and the exit code 0.

**Cause.** The worker gives such an identity an empty page.

**Fix.** Without a grant on the card, one worker's list is `denied`, and `--everywhere` names that worker and exits with 14.

**Cost.** Somebody who may use only some of a fleet's workers always gets 14. A client cannot tell whether it once had jobs on the
others.

**Test.** `testing/regressions/facility/jobs-everywhere-lists-nothing-while-a-reagent-runs.py`.
