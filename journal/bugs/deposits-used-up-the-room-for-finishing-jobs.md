# Deposits used up the room that a mirror keeps for finishing jobs

**Found by** a model that reviewed the fixes to room and storing. No release had it.

**How it showed.** A node had 100 MB free. A user with 600 keyed jobs, each with 80 KB of inputs, ran `rotate-key`. A
colleague's reagent then ended, and stayed `running` with its outcome on the worker's disk alone.

**Cause.** [An earlier fix](no-deposits-at-the-quota.md) let every deposit ignore the mirrors' shortage. A new key has all of
a user's jobs deposited again, each with its request.

**Fix.** A mirror says when half of the room for finishing jobs is gone. From then on a worker deposits only what has
just ended or been carried, which its slots and its trims bound.

**Cost.** Until there is room, the other results need their worker. A mirror's state has one more field.

**Test.** `testing/regressions/core/deposits-use-up-the-room-for-finishing-jobs.py`.
