# `rotate-key` skipped a worker that the home used by its address

**Found by** a model that tested the clients.

**How it showed.** It exited with 0. The user could then no longer fetch a result there, and a copy of the old identity
still started reagents.

**Cause.** It moved the grants of the named workers only.

**Fix.** It moves every pinned worker's. One that cannot be reached stops it, unless the user has given it up with
`remove`, which now takes an address too. A removed worker is moved if it answers, and named in a warning otherwise.

**Cost.** One new record. A worker that an earlier release removed, and that is gone, must be removed once more by its
address.

**Tests.** `testing/regressions/client/rotate-key-skips-a-worker-without-a-local-name.py`.
