# A key that a fleet has spent runs again on a worker that has left it

**Open.** Found by a model that read the guarantees. `limits/a-key-runs-again-on-a-worker-that-has-left-its-fleet.py` shows it.

**Cause.** A worker outside a fleet asks no coordinator, and has only its own ledger. It is a case of two workers that share no fleet.

**Considered.** A departure could copy the coordinator's claims into the ledger. That needs the coordinator, whose loss is the usual reason to
leave, and would cover no key that either side spends later. It was not built.
