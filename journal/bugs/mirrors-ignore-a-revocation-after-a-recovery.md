# The mirrors ignored a revocation after a recovery of the coordinator

**Found by** a model that tested access.

**How it showed.** A worker that was off had more entries than the recovered log. Its mirrors served a person whom the new
coordinator had revoked.

**Cause.** They compared versions of two branches, and concluded that the worker had let her in again.

**Fix.** A bulletin gives the greatest version to each revocation that follows a census, unless the key has joined again.

**Test.** `testing/regressions/access/mirrors-ignore-a-revocation-after-a-recovery.py`.

**Cost.** In such a fleet, a revoked key that a workstation allows again can collect only while that worker runs.
