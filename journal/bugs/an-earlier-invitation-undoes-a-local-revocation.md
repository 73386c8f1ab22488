# An earlier invitation undoes a local revocation

**Found by** the model that fixed local grants, by reading, and reproduced on real processes by another.

**How it shows.** A worker's own user was invited to its fleet under another name, and was then revoked on the worker.
He joined, and spent a reagent there.

**Cause.** The worker cannot link an unused invitation to an address, so it takes the join for a later word than the
revocation.

**Open.** The two could be ordered by when the invitation was made.

**Tests,** in `testing/regressions/`, which are expected to fail:

- `fleet/earlier-invitation-undoes-a-local-revocation.py`
