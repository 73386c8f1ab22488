# A retry's folder kept the failed job's files

**Found by** a model that tested 0.6.0.

**How it showed.** `batch --out results --retry-failed` exited with 0, and `results/KEY` held the new result beside the failed job's cut files. If a name was the same, the row stayed `unsaved`.

**Cause.** The folder was named by the key alone, and a key can have several jobs.

**Fix.** A job that did not succeed, and so may be replaced, is saved under its key, state and ID. A reagent that ran is never replaced, and keeps the key's folder.

**Cost.** What was fetched of a large result while its job ran is fetched again if the job fails. A folder that 0.6.0 filled with a failure must be removed by hand.

**Test.** `client/a-retrys-folder-keeps-the-failed-jobs-files`.
