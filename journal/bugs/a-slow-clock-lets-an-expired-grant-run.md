# A slow clock lets an expired grant run a job (open)

**Found by** a model that tested the promises, after the developers had noted it.

**How it shows.** A grant ended while its worker was off. The worker came back 5 minutes slow, and ran that user's new
job.

**Cause.** A grant's time with the power off is counted by the worker's clock alone.

**Open.** No fix has been tried. Starts could be held when the mirrors' time says that the grant is over.

**Test.** `testing/regressions/promises/a-slow-clock-lets-an-expired-grant-run.py`, which is expected to fail.
