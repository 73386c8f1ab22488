# A laptop's clock that steps forward lets a request outlive its `--ttl`

**Found by** a model that tested the known bugs.

**How it showed.** After a step of 4 minutes, a request with `--ttl 10s` started over 20 s later.

**Cause.** The step passed for the saved card's age. The time since boot shows it, but also shows a virtual machine's pause, so it counted only as far as the clock had been slow.

**Fix.** It counts for 5 minutes more, which is the skew that must be tolerated.

**Cost.** After a virtual machine's pause, a request to a worker that is off lasts up to 5 minutes less. A larger step, one across a reboot, or one outside Linux still stretches a deadline.

**Test.** `testing/regressions/known/a-laptop-clock-that-gains-runs-an-expired-request.py`.
