# A share that answered EIO under the account's home stopped every job

- **Found by.** A model that reviewed the fixes to the runner.
- **How it showed.** Every job waited for a fault to pass, and a worker could not start. No release had this.
- **Cause.** The sandbox looks for each private folder, and took EIO for a shortage of its own.
- **Fix.** Only a lack of descriptors, memory or threads counts as that. What answers EIO is out of a task's reach too.
- **Cost.** As with a share that hangs, a job that started in the outage can read the folder once it is back, unless it
  was hidden before.
- **Tests.** `testing/regressions/runner/a-failing-home-share-stops-every-job.py`.
