# A revoked member can block a reagent's key

**Found by** the developers, and reproduced on real processes by a model.

**How it shows.** A person who had been revoked claimed a guessed barcode, with a program of her own. The job for it
ended as a conflict.

**Cause.** The secret that names keys never changes, and [every claim is a veto](../claims.md), since a worker's roster
may lack a new worker.

**Open. A lead.** A claim could carry an administrator's signature on its worker's ticket, and count only with that.

**Tests,** in `testing/regressions/`, which are expected to fail:

- `fleet/revoked-member-blocks-a-guessed-key.py`
