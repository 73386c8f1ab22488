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

**Open,** and not tried. The second case needs the mark to be saved with the request, and the third needs the request to say
that its key was given elsewhere.

**Tests,** in `testing/regressions/client/`: `spent-key-goes-to-an-unmarked-namesake-once-the-first-is-unlisted.py`, and
`spent-key-goes-to-a-second-worker-by-a-stale-mark.py`, which is expected to fail.
