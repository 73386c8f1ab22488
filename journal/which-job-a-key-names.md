# Which job a key names

A home used to treat "this job has spent the key" as final. It is not: the owner can free the key, a colleague's shared
job can have the same one, and two requests can be pending under it. Only a signed statement about one job is final.

| Option | Why not |
|---|---|
| Order saved jobs by `made_ms` | A job that was found by its key has none. A second machine would still miss that the key was freed. |
| Ask only when there are several candidates, or the answer is "it never will" | A machine with one old success would go on fetching it after the key had run again. |
| **Ask each time, and use what is saved only without an answer** | Chosen. It costs a round trip for each `WORKER/KEY`. |

Without an answer the home does not pick between candidates, since `wait` and `fetch` send a pending request, and a wrong
pick spends a reagent. With one candidate it still gives that, so that results at hand can be read offline. That answer
can be out of date if the key was freed meanwhile, and no client can know.

A repeated *command* still gets its saved job without asking. That copy is the last guard against a second run when a
worker has lost its ledger. After `forget-keys`, `--again` makes the new request.
