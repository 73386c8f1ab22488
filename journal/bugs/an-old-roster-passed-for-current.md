# An old roster passed for the current one

**Found by** CI. `fleet/used-invitation-counts-as-expired.py` then failed in 5 of 12 runs on a busy machine.

**How it showed.** Just after a node died, `fleet people` said that an invitation had expired, although it had been used in time.

**Cause.** Only the coordinator is sure to know of a join. A read gave up on it as soon as the relay called it absent, which it is
while it dials another node. The command then showed the home's own log, and did not say so.

**Fix.** The fleet's commands and `rotate-key` give an absent coordinator 2 s, as a change already did. An edit that an old roster rules
out waits in the same way before it fails. With no answer, the command warns, `current` is false, and the person is `not known to have joined`.
A worker's reads, and those that only name workers, do not wait.

**Tests.** That script, unchanged, and `fleet/people-passes-an-old-roster-for-current.py`.
