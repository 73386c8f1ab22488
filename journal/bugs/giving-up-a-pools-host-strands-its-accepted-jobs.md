# Giving up a pool's host strands its accepted jobs

**Found by** two models, testing pools and the operator's tools.

**How it showed.** `worker retire` and `fleet remove` of a pool's only host both exited with 0, as did its move to another fleet. The pool's jobs never ended.
The other way round, the three hosts of a removed pool could never retire.

**Cause.** None of those commands asked which pools the roster puts on that machine, or whether they were live.

**Fix.** `fleet remove` refuses a live pool's only host. With `--give-up` it removes the pool too. Leaving the fleet needs `--leave-fleet` or `--force`, and `retire` names the pool.
A removed pool's folder is marked, and holds no `retire` back.

**Cost.** A script that removes such a host needs the flag. A pool still cannot move from one worker to another, only to three.

**Tests.** `pools/giving-up-a-pools-host-strands-its-accepted-jobs`, `operator/giving-up-a-pools-host-by-the-guide-strands-its-queue` and `pool/the-host-of-a-removed-pool-cannot-retire`.
