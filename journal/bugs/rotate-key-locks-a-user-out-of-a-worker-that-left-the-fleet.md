# `rotate-key` locked a user out of a worker that had left the fleet

**Found by** a model that tested access.

**How it showed.** It exited with 0, and that worker kept the old key for good.

**Cause.** It left every worker that a roster lists to that roster.

**Fix.** It first asks each at which the home has a grant, and tells those directly whose card names no fleet, or another.

**Test.** `testing/regressions/access/rotate-key-locks-a-user-out-of-a-worker-that-left-the-fleet.py`.

**Cost.** One more question for each such worker. One that has left unseen and is off is still only named as unconfirmed.
