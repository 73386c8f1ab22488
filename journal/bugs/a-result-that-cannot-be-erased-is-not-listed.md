# A result that the worker could not erase stayed unseen

- **Found by.** A model that tested the runner.
- **How it showed.** A folder that a root service had written stayed in plain text after `delete`, and `worker kept`
  listed nothing.
- **Cause.** The error was only logged.
- **Fix.** What cannot be deleted moves to `left/JOB.undeleted-N`, which `worker kept` lists. Only a stronger account
  can erase it, and the job's user is not told.
- **Cost.** None.
- **Tests.** `testing/regressions/runner/result-written-by-a-root-service-is-never-erased.py`.
