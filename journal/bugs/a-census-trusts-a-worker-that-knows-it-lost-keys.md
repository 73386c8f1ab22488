# A census trusted a worker that knew it had lost keys

- **Found by.** A model that tested fleets.
- **How it showed.** An instrument that hosted the coordinator was restored while its mirror lost its disk. It paused its own reagents, but
  another worker ran the key that it had lost.
- **Cause.** Its upload counted as whole although its gap was open.
- **Fix.** An upload says whether the worker's disk may have gone back. If the book has no earlier record of that worker to go by, the
  upload counts only once the owner has ended the pause, or an administrator has waived the worker. The worker sends its keys once, and then
  only asks.
- **Tests.** `fleet/a-census-trusts-a-worker-that-knows-it-lost-keys.py`, and the mutant `a-ledger-with-a-gap-is-whole`.
- **Cost.** The fleet's reagents wait for that owner, even if the worker is a restored host with no tasks, since its tasks may be among what
  it lost.
