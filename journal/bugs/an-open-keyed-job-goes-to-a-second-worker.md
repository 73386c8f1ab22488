# A single open keyed job went to a second worker

**Found by** the model that fixed [the same for sheets](open-keyed-rows-went-to-a-second-worker.md).

**How it showed.** A keyed job that is no reagent waited on one worker, and `run` sent it to another with no warning.

**Cause.** Only `batch` and `submit_many` made the check.

**Fix.** `Core::plan` makes that check, in the transaction that saves and after the workers' tasks are fetched. Each row
carries the workers to which its set gives its key, so a sheet that names two still means both.

**Cost.** Separate commands that give the same key, task and parameters to several workers at once need `--again`.

**Tests.** `testing/regressions/client/an-open-keyed-job-goes-to-a-second-worker.py`.
