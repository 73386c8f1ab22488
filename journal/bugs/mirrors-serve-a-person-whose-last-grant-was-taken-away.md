# The mirrors of a worker that was off served a person whose last grant had been taken away

- **Found by.** A model that tested the real programs.
- **How it showed.** After `fleet disallow` or `fleet group --remove`, Bob still downloaded a result. With the worker on, he could not.
- **Cause.** A bulletin told the mirrors only of revoked addresses.
- **Fix.** It also lists the workers of each person who has no grant on all. A policy marks the readers who have only the fleet's grants, and
  a mirror refuses those whom a later bulletin leaves out.
- **Rejected.** Listing them as revoked would also shut out one with a local grant, and could not end access to one worker alone. Listing
  the grants that ended would shut out one who moved to another group.
- **Test.** `known/mirrors-serve-a-person-whose-last-grant-was-taken-away.py`.
- **Cost.** 9 bytes for each reader in a policy, and up to 20 KiB of a bulletin. The relay sees those lists, as it sees each policy's readers.
  Unlike a revocation, a mirror goes by its own bulletins, so one that was down obeys once it has caught up.
