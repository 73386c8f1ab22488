# Jobs that were unpacking ignored a reload of `slots`

**Found by** a model that tested the runner.

**How it showed.** After a reload to `slots = 1`, three jobs of that task began together.

**Cause.** A task's `slots` was checked only when a job left the queue.

**Fix.** The gate checks it again before the start is recorded, and sends the others back to the queue.

**Cost.** Those jobs unpack again.

**Tests.** `jobs_that_are_unpacking_obey_a_reload_of_their_tasks_slots`, and
`testing/regressions/runner/jobs-that-are-unpacking-ignore-a-reload-of-slots.py`.
