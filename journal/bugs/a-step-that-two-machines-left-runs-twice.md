# A step without a key ran twice if two machines named its sources differently

**Found by** models that tested 0.6.0.

**How it showed.** A step of a sheet ran a second time after two machines had left the sheet for a worker that was off, after a plain repeat on a
machine that had missed a retry, and after `--replace`, an added row and `--retry-failed` in one home.

**Cause.** A step's content holds the IDs of its sources, which differ between homes. The worker passed over a row's job whose content
differed, and accepted the request. The home also filed a step's later jobs under intents that its record of the sheet never listed.

**Fix.** [A row that has a job gets another only by naming it](../naming-a-rows-job.md). Other sources give a conflict, unless they are the same
once the worker's aliases are resolved. The home keeps all of a step's jobs under one intent, and sends a new one as a retry of the last.

**Cost.** A machine that has missed a replacement gets `conflict` for the step until it repeats the sheet with `--retry-failed`. So does a client of 0.6.0
after `batch --replace`. A step that names another worker's left request stays a conflict on other machines if that proves to be an alias.

**Tests.** `client/a-step-that-two-machines-left-runs-twice`, `client/a-look-from-a-stale-machine-makes-a-succeeded-step-run-again`,
`client/retry-failed-runs-a-step-again-that-succeeded-after-replace`, and `a_step_with_other_sources_gets_a_job_only_by_naming_its_last` with the stories beside it.
