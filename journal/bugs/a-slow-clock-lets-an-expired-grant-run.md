# A slow clock lets an expired grant run a job

**Found by** a model that tested the promises, after the developers had noted it.

**How it shows.** A grant ended while its worker was off. The worker came back 5 minutes slow, and ran that user's new
job.

**Cause.** A grant's time with the power off is counted by the worker's clock alone.

**Fix.** A grant that the mirrors' clocks have ended is [in doubt](a-clock-that-jumps-ahead-cancels-a-reagents-queue.md),
so it starts nothing. The worker still serves that user's results until its own clock or running time agrees.

**Test.** `testing/regressions/promises/a-slow-clock-lets-an-expired-grant-run.py`.
