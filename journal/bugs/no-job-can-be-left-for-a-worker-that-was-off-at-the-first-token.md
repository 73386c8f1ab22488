# After a relay's first token, nearly empty mirrors say that they "have too little room" for any job that is left for a worker that is off

Found by a model that tested the real programs. `testing/regressions/operator/no-job-can-be-left-for-a-worker-that-was-off-at-the-first-token.py` shows it.

**What a user does.** The host of a relay without tokens makes one, as step 3 of the upgrade says for a node behind a tunnel. A user saves it, and leaves a job for a worker that has been off since before.

**What they see.** "job … was not left on the worker's mirrors: they have too little room", with the exit code 1, although there is no quota and the disk has tens of gigabytes free.
The job stays pending, so the harm is small. A cancel can still be left.

**How often.** 3 of 3, and once each on three nodes and after an upgrade from 0.4.0. If the worker has run once with the token (the control), 0 of 2.

**The cause.** `Quotas::admit` in crates/relay/src/quota.rs refuses a worker that has no account, and only the worker's own login makes one.

**The same mistake elsewhere.** It was also seen once after each node's `accounts` was deleted, which crates/relay/src/store.rs says "can be thrown away".

**Fix.** The audit treats such a worker as over a quota, and that is what refused the item. A request without large inputs now goes by
the mirror's own limits unless the worker's institute has a `--storage`. Its user has logged in, and left requests have their own quota.

Large inputs need an account to charge, so they are refused until the worker has logged in, and the answer now says so. The reason is an
optional field beside "no room", since a client of 0.5.0 would skip an answer that it cannot read, and wait.
