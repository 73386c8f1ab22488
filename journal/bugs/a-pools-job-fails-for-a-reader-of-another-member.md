# A pool's job fails for a reader of another member

**Found by** a model, testing pools.

**How it showed.** The pool accepted a job with `--reader carol`, and failed it since the only member that its user might use did not know Carol.

**Cause.** The member judged the readers again, by its own users.

**Fix.** It leaves out each reader that it would have refused. Recording the name unchecked would share the job with whoever gets that name there.

**Cost.** Such a reader has the outcome and a small result from the pool, but cannot fetch a large one from that member, even after a later grant.

**Test.** `pools/a-pools-job-fails-for-a-reader-of-another-member`.
