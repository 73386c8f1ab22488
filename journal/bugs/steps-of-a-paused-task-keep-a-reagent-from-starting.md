# Steps of a paused task kept a reagent from starting

**Found by** a model that tested the runner.

**How it showed.** Twelve steps waited for a pause or for their task's one slot. A reagent of another task waited for
room on a disk that was nearly empty.

**Cause.** Each step that has fetched inputs is promised room for its result, and lent it only to its own task.

**Fix.** Queued steps can run in turn, so another task's job may use all those promises but the largest.

**Cost.** Later steps may have to wait for room that such a job's result has taken.

**Tests.** `testing/regressions/runner/steps-of-a-paused-task-keep-a-reagent-from-starting.py`.
