# Where a member files its children's keys

**The problem.** A task can gain `require_key` after its worker has left a pool. The keys that it ran for the pool were only in the pool's ledger, so
[one ran twice](bugs/a-key-that-a-member-ran-for-its-pool-runs-again-there.md). The options were weighed by reading, and only the last was built.

| Option | Why not |
|---|---|
| The pool counts its former members' tasks | A pool that was removed hands in nothing. |
| File the key as the user's own | Their request to the member would become an alias of the child, and a child that is handed back would overwrite a job of theirs that ran. |
| One entry for each pool, user and key | A replacement in the pool that never starts would overwrite the child that ran. |
| **One entry for each child** | |

The entry has the key's usual hash, so every check of a reagent finds it. Its name is the user's with a mark, so it is nobody's own, but a conflict can name its user and
`forget-keys` can find it. The child's ID stands where the key's letter case would.

A child that ended unstarted holds nothing, since the job may have moved, or its user may be sent to this very worker. Its entry goes with its record.
Nor does one that still waits, since it never starts as a reagent. The first version counted that, and another model showed that its key was then spent in the fleet for good. The others stay for
good. They do not count against `max_keys`, or a pool's sweeps could shut an instrument's own reagents out. The pool's own limit bounds them.
