# A key names its forgotten job while its repeat is pending (open)

**Found by** a model that checked a record of clients' requests, after the last fixes.

**How it shows.** A key is freed, and its worker is stopped. The same home leaves a new job for it with `--again`. `wait WORKER/KEY` then
exits with 0 at once, with the first job's output. `cancel` does reach the new job.

**Cause,** read in the code. `KeyJobs::choose` weighs a home's open requests against its old job only if the worker says that the key is unused.
A mirror's deposit still names the old job.

**Open, and not reached.** Calling the key ambiguous beside any open request would also hit a plain repeat, which rightly gets the old job.
A fix must tell the two apart.

**Test.** `testing/regressions/client/key-names-the-forgotten-job-while-its-repeat-is-pending.py`, which is expected to fail.
