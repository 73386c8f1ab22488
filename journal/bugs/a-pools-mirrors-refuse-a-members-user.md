# A pool's mirrors refused a member's user

A model found these while it merged pools with the later rules on access. None was released.

| Fault | Cause | Fix |
|---|---|---|
| With the pool's host off, a user whose only grant was on a member could neither collect nor leave a job. | A bulletin lists each person's workers, and listed no pools. | A grant on a member is listed for its pools too. |
| A member's mirrors went on serving a user who had lost the pool, while the member was off. | The policy did not mark such a reader as the fleet's, or name their first key. | It does both, and names the pool. With the mark alone, any later bulletin would refuse them, since they have no grant on the member. |
| A removed member could not be retired. | `retire` counted a pool's results as having no user. | It leaves out those that the policy still serves. |

The scripts are `a-pools-mirrors-refuse-a-members-user.py`, `a-members-mirrors-serve-a-user-who-lost-the-pool.py` and
`results-outlast-a-members-grants.py`, in `testing/regressions/pool`.
