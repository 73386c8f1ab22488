# A sheet's cancel missed a step whose source had been replaced

**Found by** a model that tested the fix for [steps that ran twice](a-step-that-two-machines-left-runs-twice.md). No release had it.

**How it showed.** A step had yet to be sent for its new source. `batch --cancel` showed its old failure, and a plain repeat then started it.

**Cause.** A step's jobs had come to share one intent, so the old job answered for the row, and no cancelled request was saved.

**Fix.** Only a job with the step's present sources answers for a cancel. All that are open are still stopped.

**Cost.** One more request for such a step.

**Test.** `client/a-sheets-cancel-misses-a-step-whose-source-was-replaced`.
