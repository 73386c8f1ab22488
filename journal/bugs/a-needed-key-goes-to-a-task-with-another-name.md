# A home sent a needed key to a second worker whose task had another name

**Found by** a model that tested the client.

**How it showed.** Two instruments outside a fleet called their consuming tasks `reagent` and `reagent_v2`. One key ran
on both, from one home, with no `--again`.

**Cause.** The check compared task names, although such a key names a thing whatever the task.

**Fix.** A task that needs a key is stopped by any job at another worker that may have consumed it, by the same test
that withdraws "it never will". The same holds within a batch.

**Cost.** Two consuming steps on different workers need different keys or `--again`, as they already did in a fleet.

**Tests.** `a_reagent_goes_to_one_worker_even_when_its_job_is_history`, and
`testing/regressions/client/needed-key-goes-to-a-second-worker.py`.
