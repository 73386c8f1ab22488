# A task that stops its own ssh-agent fails

**Found by** a model that tested the runner.

**How it shows.** The script exits with 0, and the job is `failed`.

**Cause.** The agent exits with 2 on SIGTERM, as a helper that crashed might. The manual lists the excused exits.

**Fix.** That one exit of that one program is excused. An agent writes no result, and `ssh` fails without it. Excusing
every exit with 2 would let crashed work succeed, so another daemon that answers SIGTERM with an error still fails its
job, as the manual says.

**Test.** `testing/regressions/runner/ssh-agent-that-the-task-stops-fails-the-job.py`.
