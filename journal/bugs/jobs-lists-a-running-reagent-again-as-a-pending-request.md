# `jobs` listed a running reagent again as a pending request

**Found by** a model that tested a recorded history against the promises.

**How it showed.** It advised withdrawing that request, which killed the run.

**Cause.** The history had the request as it was before it became an alias, and the list dropped repeats only by the
answering job's ID.

**Fix.** A request that the book knows as an alias is not taken from the history.

**Cost.** None.

**Tests.** `testing/regressions/history/jobs-lists-a-running-reagent-again-as-a-pending-request.py`.
