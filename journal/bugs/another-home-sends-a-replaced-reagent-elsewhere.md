# Another home sent a replaced job's reagent to a second worker

**Found by** reading, and then shown on real processes.

**How it showed.** A home that had only the cancelled job said "it never will" after its replacement had run. Outside a fleet, it then
ran the reagent on another worker.

**Cause.** The home took a saved outcome for the last word on its key.

**Fix.** It asks that worker, or its mirrors, who has the key before it gives such an outcome, and before it sends the key elsewhere.

**Cost.** One question for each such job. If nobody answers, the saved outcome counts, since a reagent must be able to leave a worker that is gone.

**Tests.** `a_home_that_has_only_the_old_job_learns_of_its_replacement`.
