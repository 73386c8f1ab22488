# In a home that gets in by its second token, `worker recover` never ends, and `fleet invite` hands out a dead token

**Open.** Found by a model that tested the real programs. `testing/regressions/operator/recover-and-invitations-use-only-a-homes-first-token.py` shows it.

**What a user does.** Ada's home has Cambridge's token. She joins Oxford's fleet, whose invitation adds its token, and becomes an administrator. Cambridge's token expires.
Her jobs run, and `doctor` finds nothing wrong. She rebuilds a retired worker, or invites Bob.

**What they see.** `worker recover` finds the worker's keys, and then logs "the token has expired" until the test ends it after 40 s. `fleet invite` exits with 0, and Bob's `join` fails with the same words.
The guide does advise a home for each institute, but only because tickets hold the home's token. It says nothing of `recover`.

**How often.** 4 of 4 in both cases. With Cambridge's token valid (the control), 0 of 2.

**The cause.** `recover` in crates/worker/src/shell/restore.rs takes `token` from the home's `LinkConfig` and drops `other_tokens`. So does the ticket in crates/cli/src/commands/fleet/mod.rs.

**The same mistake elsewhere.** By the code, one institute is enough: a home that got the rotated token through a later invitation keeps the expired one as its first.

**A lead for the fix.** Give the recovery's links all the home's tokens. Have the node say which token it took, and put that in tickets.
