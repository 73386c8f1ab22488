# The guard between workers goes by saved cards

**Found by** a model that tested the clients.

**How it shows.** Outside a fleet, a spent reagent's key runs on a second worker with no `--again`:

- the first worker has stopped listing the task, and the second has an unmarked one of that name;
- the first drops `require_key` before the home has heard the outcome, and the second's task has another name;
- the job is left for a worker whose saved card is from before it marked its task.

**Cause.** `check_other_workers` and `consumer_elsewhere` ask the latest saved cards which tasks need a key. Nothing saves
that with a request, and an outcome's `key_scope` is read only if the second task is marked.

**Fix** of the first case. Any keyed request now respects the `key_scope` in a namesake's outcome. That costs a lookup in the
home for each keyed request.

**Fix** of the other two. A request has a `key_status`. `Needed` stands in for the outcome's `key_scope` until that is
here. `SpentElsewhere` says that the home would have stopped the request had its task been marked, and a worker whose task
is marked refuses it. That costs one field, which a worker of 0.3.0 ignores.

**Limit,** read in the code. A key that first went to a task that the home took for unmarked is no needed key to it, until
it has that job's outcome or the worker's new tasks. Stopping every key without an outcome would refuse ordinary pipelines.

**Tests,** in `testing/regressions/client/`: `spent-key-goes-to-an-unmarked-namesake-once-the-first-is-unlisted.py` and
`spent-key-goes-to-a-second-worker-by-a-stale-mark.py`. The worker's half has the story
`a_key_that_was_spent_elsewhere_runs_only_a_task_that_needs_none`.
