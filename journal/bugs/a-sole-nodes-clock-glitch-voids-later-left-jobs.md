# Half a minute of a wrong clock on the only node voids later left jobs

**Found by** a model that tested the fixes to clocks and the relay.

**How it showed.** With every clock right again, a newly left job was refused as expired.

**Cause.** [Our fix](an-expired-request-runs-after-a-long-pause-with-one-mirror.md) follows a sole mirror's clock, and did so for good.

**Fix.** What the mirrors take back of a catch-up is recorded as a skip.

**Cost.** It was not forgiven across a restart, and a job that was accepted in the glitch's first moment was cancelled unstarted. Both ended when skips were [replaced](../worker-time.md).

**Test.** `testing/regressions/core/a-sole-nodes-clock-glitch-voids-later-left-jobs.py`.
