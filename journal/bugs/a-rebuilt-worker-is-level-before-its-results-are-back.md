# A rebuilt worker looked level before its results were back

**Found by** a model that tested results.

**How it showed.** `short_of_copies` was 0 while a recovered worker still copied a result back. The host replaced the
sole mirror's disk by the guide, and the result was gone.

**Cause.** The count covered only the mirrors' copies.

**Fix.** It also counts each blob that the worker's own disk lacks.

**Cost.** A worker whose results do not fit its new disk never gives the go-ahead.

**Tests.** `a_rebuilt_worker_is_short_of_copies_until_its_results_are_back`, and
`testing/regressions/results/status-says-level-before-results-are-back.py`.
