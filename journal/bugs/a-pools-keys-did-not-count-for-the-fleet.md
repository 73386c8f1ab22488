# A pool's keys did not count for the fleet

- **Found by.** A model that read the pools' code against [the rules for tasks that consume](../agreed-tasks.md). No release had pools.
- **How it showed.** A key ran through a pool, its task then gained `require_key`, and the key ran again on the member. A pool also ran a key of a task
  that another worker marks.
- **Cause.** Only the pool's ledger has those keys, and the fleet learned a worker's tasks from its settings. A pool's come from its members.
- **Fix.** A pool tells the coordinator its members' tasks, and uploads a task's keys once any member marks it. A keyed child also waits on its member while workers differ.
- **Tests.** `pool/a-pools-keys-count-for-the-fleet.py`.
- **Cost.** A task that gains `require_key` waits for each pool that has offered it.
