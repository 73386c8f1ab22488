# `submit_many` sent open keyed jobs to a second worker

**Found by** a model that tested the connectors.

**How it showed.** If that worker or its task was new to the client, there was no `OtherWorker`, and each job ran on
both.

**Cause.** The check came before the outbox was read and the tasks were fetched.

**Fix.** `Core::plan` makes that check, in the transaction that saves and after the workers' tasks are fetched. Each row
carries the workers to which its set gives its key, so a sheet that names two still means both.

**Cost.** None.

**Tests.** `testing/regressions/connectors/submit-many-sends-open-keyed-jobs-to-a-second-worker.py`.
