# After a relay's first token, nearly empty mirrors say that they "have too little room" for any job that is left for a worker that is off

**Open.** Found by a model that tested the real programs. `testing/regressions/operator/no-job-can-be-left-for-a-worker-that-was-off-at-the-first-token.py` shows it.

**What a user does.** The host of a relay without tokens makes one, as step 3 of the upgrade says for a node behind a tunnel. A user saves it, and leaves a job for a worker that has been off since before.

**What they see.** "job … was not left on the worker's mirrors: they have too little room", with the exit code 1, although there is no quota and the disk has tens of gigabytes free.
The job stays pending, so the harm is small. A cancel can still be left.

**How often.** 3 of 3, and once each on three nodes and after an upgrade from 0.4.0. If the worker has run once with the token (the control), 0 of 2.

**The cause.** `Quotas::admit` in crates/relay/src/quota.rs refuses a worker that has no account, and only the worker's own login makes one.

**The same mistake elsewhere.** It was also seen once after each node's `accounts` was deleted, which crates/relay/src/store.rs says "can be thrown away".

**A lead for the fix.** For a worker whose journal the mirror already has, charge a left job to its sender's institute. At least give the true reason.
