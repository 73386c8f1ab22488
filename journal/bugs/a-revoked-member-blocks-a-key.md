# A revoked member can block a reagent's key

**Found by** the developers, and reproduced on real processes by a model.

**How it shows.** A person who had been revoked claimed a guessed barcode, with a program of her own. The job for it
ended as a conflict.

**Cause.** The secret that names keys never changes, and [every claim is a veto](../claims.md), since a worker's roster
may lack a new worker.

**Open.** Ignoring the claims of strangers was weighed, and not built. Ada can sign with a fresh key. A worker then sees the
same as when a new worker has spent the key, and the roster that enrolled it was lost or is hidden. To ignore the claim there
runs a reagent twice, whereas a false claim costs a conflict that `fleet free` ends. An administrator's signature on each
worker's ticket would tell the two apart, but the workers of earlier releases have none, so a claim without one must still count.

**Tests,** in `testing/regressions/`, which are expected to fail:

- `fleet/revoked-member-blocks-a-guessed-key.py`
