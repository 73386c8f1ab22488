# A deleted job expired before its deposit was withdrawn

**Found by** the simulator, once handovers had changed the timing of its seeds.

**How it showed.** A user deleted a cancelled job that was just past retention, and was told that it was gone. The mirrors went on
serving its outcome until the next trim, which a power cut had put off.

**Cause.** A deletion only marks the job's deposit as doubtful, and the withdrawal came later in the same step. Compaction
could begin in between, and drop the job together with the note of its deposit.

**Fix.** Doubtful deposits are always withdrawn before compaction, and not only when a run of it is already under way.

**Test.** `a_deletion_withdraws_the_deposit_of_a_job_that_expires_in_the_same_step` in the worker's stories.
