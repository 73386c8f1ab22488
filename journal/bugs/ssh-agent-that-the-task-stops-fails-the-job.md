# A task that stops its own ssh-agent fails (open)

**Found by** a model that tested the runner.

**How it shows.** The script exits with 0, and the job is `failed`.

**Cause.** The agent exits with 2 on SIGTERM, as a helper that crashed might. The manual lists the excused exits.

**Open.** The shim sees neither the signal nor its sender, only a detached process that exits with 2. Excusing those
would let crashed work succeed.

**Test.** `testing/regressions/runner/ssh-agent-that-the-task-stops-fails-the-job.py`, which is expected to fail.
