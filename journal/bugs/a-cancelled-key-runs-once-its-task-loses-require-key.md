# A cancelled key ran once its task lost `require_key`

**Found by** a model that tested the core.

**How it showed.** `status` said "it never will" of a key that a cancel had spent. The owner dropped `require_key`, and
a colleague ran that key.

**Cause.** A spent key went on binding only the task that had spent it, and a cancel by key names no task.

**Fix.** The journal lists every task that has ever had `require_key`, and such a cancel binds them all. Binding every
task would have blocked colleagues' unrelated work under the same key.

**Cost.** One record. A task that lost `require_key` under an earlier release is not on the list.

**Tests.** `a_cancelled_key_binds_a_task_that_has_lost_require_key`, and
`testing/regressions/core/cancelled-key-runs-after-task-loses-require-key.py`.
