# `worker stop --wait` failed just after a large result

**Found by** `testing/regressions/operator/stop-wait-leaves-a-result-unstored.py`, once, on a crowded machine.

**How it showed.** The stop said that the mirrors may lack a result whose outcome was signed.

**Cause,** by reading. A stop with proof did not wait for the job's folder to turn into the worker's copy, as a plain stop does. If the proof was quicker, the folder stayed, and passed for a result
that was not stored.

**Fix.** Both stops wait for that. It costs the time of the copy.

**Test.** `a_worker_that_has_stopped_with_all_its_copies_can_be_reclaimed`.
