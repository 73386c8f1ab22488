# A key names its forgotten job while its repeat is pending

**Found by** a model that checked a record of clients' requests, after the last fixes.

**How it shows.** A key is freed, and its worker is stopped. The same home leaves a new job for it with `--again`. `wait WORKER/KEY` then
exits with 0 at once, with the first job's output. `cancel` does reach the new job.

**Cause,** read in the code. `KeyJobs::choose` weighs a home's open requests against its old job only if the worker says that the key is unused.
A mirror's deposit still names the old job.

**Fix.** The key is ambiguous beside a later request of this home that has no answer. A plain repeat from another machine rightly gets the
old job, so a request for the same work counts only if the home made it after its own job had ended. A deposit no longer answers for that one either.

**Test.** `testing/regressions/client/key-names-the-forgotten-job-while-its-repeat-is-pending.py`.
