# A task with `slots` of its own was started ahead

**Found by** two models, which tested the core and the runner.

**How it showed.** With `slots = 1` for both the worker and the task, a power cut interrupted up to 55 jobs that had
never run.

**Cause.** A task's limit was ignored unless it was below the worker's.

**Fix.** Any `slots` in a task rules out starting ahead, as the manual says.

**Cost.** Such a task's short jobs each wait for a commit.

**Tests.** `a_task_with_slots_of_its_own_never_starts_ahead`, and
`testing/regressions/core/starts-ahead-despite-own-slots.py`,
`testing/regressions/runner/task-with-own-slots-starts-ahead.py`.
