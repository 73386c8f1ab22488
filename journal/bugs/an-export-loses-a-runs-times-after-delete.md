# An export loses a run's times after `delete`

**Found by** a model that tested the real programs.

**How it showed.** `worker export` gave no `started_at` or `exited_at` for a job whose result had been deleted.

**Cause.** Those times were only in the signed outcome, which is erased with a small result.

**Fix.** The record that stands for the outcome keeps them too. Jobs that ended under 0.5.0 still lose them with their small results.

**Cost.** About 20 bytes in the journal for each job with a small result.

**Test.** [A script](../../testing/regressions/operator/an-export-loses-a-runs-times-after-delete.py).
