# Repeats exited with 0, and never released a suspended job

**Found by** a model that tested the core.

**How it showed.** After `--replace`, the new identity's first repeat expired while the worker was off, or the old identity
got its name back. Later repeats left the job suspended, to be cancelled after 7 days. `status` said `suspended`, and
`release` worked.

**Cause.** Only a new, unexpired request releases a job. The home had a request of its own that led to the job, so it
signed no other.

**Fix.** Once a home knows that its repeat came too late, the next repeat signs a new request.

The old identity's repeat sends a release if its open job names an earlier grant. Signing a new request under any new grant was tried, and passed
the script. It was taken out: the grant may be under another name, where the key is unspent and the work would run again.

**Tests,** in `testing/regressions/core/`: `repeat-never-releases-a-suspended-job.py`, and
`found-laptops-repeat-leaves-its-job-suspended.py`.
