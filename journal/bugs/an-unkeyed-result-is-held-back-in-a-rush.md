# A keyless job's result is held back in a rush

**Found by** the model that fixed [this for keyed jobs](a-keyed-result-is-held-back-in-a-rush.md), and reproduced on
real processes by another.

**How it shows.** A 1 MB result waited for a turn at a busy relay. The worker's disk was lost 15 s later, and the job
became `interrupted`.

**Cause.** Only keyed results are exempt from waiting.

**Open.** Exempting all would undo the turns, which protect the relay after an outage.

**Tests,** in `testing/regressions/`, which are expected to fail:

- `promises/an-unkeyed-result-is-held-back-in-a-rush.py`
