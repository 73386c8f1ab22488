# A worker whose reagent task was taken out was not asked about its keys

**Found by** a model that reviewed [the question to other workers](../asking-other-workers.md).

**How it showed.** An owner took an instrument's task out of its settings. A second home then sent another worker a key that the instrument
had spent, and the reagent ran twice.

**Cause.** A home asked only the workers whose present tasks had `require_key`.

**Fix.** It also asks a worker whose card has a list key, which that keeps once it has had such a task.

**Tests.** A case of `testing/regressions/client/a-second-home-sends-a-spent-reagent-to-another-worker.py`, and the story
`a_worker_is_still_asked_after_its_reagents_task_is_taken_out`.
