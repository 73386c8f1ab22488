# A cancel that has expired kills a run that was accepted afterwards

- **Found by.** A model that tested the core. Release 0.3.0 has it too.
- **How it showed.** A cancel expired on a laptop that was offline. Its key was then run from another machine. The laptop's
  next command carried the old cancel, and the run was killed.
- **Cause.** A cancel that became an alias stopped the key's job, whatever its deadline.
- **Fix.** It stops only a job that was accepted before its deadline. Otherwise it gets a conflict that names the job.
  A refusal was rejected, since its user would take it that nothing runs.
- **Test.** `testing/regressions/core/expired-cancel-kills-a-later-run.py`.
