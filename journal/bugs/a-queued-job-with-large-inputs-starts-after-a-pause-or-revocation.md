# A job with large inputs started after a pause or a revocation

**Found by** a model that tested the runner.

**How it showed.** A reagent with 100,000 input files began up to a second after `worker pause` or `worker revoke` had
succeeded.

**Cause.** The shim claimed the start, and then hashed every input. A recall takes back only what no shim has claimed.

**Fix.** The shim hashes before the claim, changes nothing meanwhile, and gives up as soon as the offer is withdrawn. A
SIGTERM during the hashing puts the start off. The recall that frees starts from behind long jobs waits for the hashing,
or a sweep could undo it again and again.

**Cost.** A pause or reload during the hashing makes the job unpack its inputs again.

**Tests.** `testing/regressions/runner/a-queued-job-with-large-inputs-starts-after-a-pause-or-revocation.py`.
