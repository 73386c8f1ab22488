# A step waited without limit after `rotate-key`

**Found by** a model that tested the known issues.

**How it showed.** A second machine had sent the step to a worker that the rotating home did not know. The source's
worker never served its permit.

**Cause.** An old key's permit counts only for borrowers that the new key has named.

**It cannot simply run.** The source's worker sees an old key's permit from a worker that it has never heard of,
which is just what a thief of that key would send. A receipt from before the rotation proves nothing, since the thief's
own worker would sign it. Nothing is spent meanwhile. Once the new key has the grant on the step's worker, `sealrun
release` or a repeat renews the permit.

**Fix.** The source's worker refuses such a permit once 7 days have passed since it learnt of the rotation, as it does a replaced
key's. The step then fails, and is signed as never started.

**Cost.** A step whose worker is off for that week fails when it returns, and must be sent again.

**Test.** `testing/regressions/promises/a-step-waits-for-good-after-rotate-key.py`.
