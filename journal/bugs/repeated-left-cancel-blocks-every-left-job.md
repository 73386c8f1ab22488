# Copies of a left cancel block every left job

**Found by** the outside check in CI, whose rule 84 named four left jobs that never ran. It was in no release.

**How it showed.** After a restart of the relay, two running workers of a fleet took no left job any more.

**Cause.** A cancel by a key that somebody else has waits for its user's left requests, and requests wait for every cancel
that is not yet set aside. Several commands of one home had each left a copy of one cancel. Only the first was set aside.

**Fix.** Every copy is set aside.

**Wrong guesses.** That a mirror skipped an item just after its start, or that the worker dropped it unread. A build that
logged the worker's queues showed one request and three cancels waiting for each other.

**Test.** `testing/regressions/core/repeated-left-cancel-blocks-every-left-job.py`. It has no mutant.
