# A step failed after `--replace` if its user's key had been rotated

**Found by** a model that tested the core.

**How it showed.** A step waited while its user ran `rotate-key` and was then replaced. The source's worker refused its
permit, so the step failed and spent its key.

**Cause.** A permit waited only if its signer's own grant was marked as replaced, and only the last key's is.

**Fix.** The mark on any later grant of that name counts too.

**Test.** `testing/regressions/fleet/step-fails-after-rotate-and-replace.py`.
