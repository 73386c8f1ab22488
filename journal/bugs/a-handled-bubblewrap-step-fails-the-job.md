# A bubblewrap step whose exit code the script handled failed the job

- **Found by.** A model that tested the runner.
- **How it showed.** `if bwrap --unshare-all ... grep -q ...` took its `else`, and the job failed for a helper.
- **Cause.** Bubblewrap never waits for the first process of its PID namespace, which came to the shim with the
  command's exit code.
- **Fix.** That one process's exit code is ignored. The outer process has the same, and still counts if nothing waits
  for it.
- **Cost.** None.
- **Tests.** `a_step_in_bubblewrap_is_the_scripts_to_judge` in `crates/runner/tests/processes`,
  `testing/regressions/runner/bwrap-step-that-was-handled-fails-the-job.py`.
