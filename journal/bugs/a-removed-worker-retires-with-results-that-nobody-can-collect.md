# A removed worker retired with results that nobody could collect

**Found by** a model that played a facility.

**How it showed.** After `fleet remove`, `worker retire` said that the folder could go. A reagent's result was then out of its
user's reach.

**Cause.** A removed worker ends the fleet's grants, so its mirrors serve nobody.

**Fix.** Its status counts such results as `stranded`, and `retire` refuses until they are saved and removed with `worker kept`.

**Test.** `testing/regressions/facility/a-removed-worker-retires-with-results-that-nobody-can-collect.py`.

**Cost.** None known. A client still shows a mirror's refusal as the worker's absence.
