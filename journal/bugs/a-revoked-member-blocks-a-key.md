# A revoked member could block a reagent's key

**Found by** the developers, and reproduced on real processes by a model.

**How it shows.** A person who had been revoked claimed a guessed barcode, with a program of her own. The job for it
ended as a conflict.

**Cause.** The secret that names keys never changes, and [every claim is a veto](../claims.md), since a worker's roster
may lack a new worker.

**Fix.** Mirrors take no claims now, and [the coordinator](../coordinator.md) takes them only from the workers in its roster.
That loses no key, since a worker that it has not heard of starts no reagent.

**Test.** `testing/regressions/fleet/revoked-member-blocks-a-guessed-key.py`. Her program now calls the coordinator, and must
first take a key with a worker's identity, which shows that its calls are well formed.
