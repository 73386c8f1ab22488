# A key that a fleet had spent ran again on a worker that had left it

- **Found by.** A model that read the guarantees.
- **Cause.** A worker outside a fleet asks no coordinator, and has only its own ledger.
- **Fix.** Leaving pauses each `require_key` task. Its jobs say why, and the owner resumes it after cancelling any whose key has run.
- **Considered.** A departure could copy the coordinator's claims into the ledger. That needs the coordinator, whose loss is the usual reason to
  leave, and would cover no key that either side spends later.
- **Tests.** `fleet/a-key-runs-again-on-a-worker-that-has-left-its-fleet.py`, and the story `a_worker_that_has_left_starts_no_reagent_until_its_owner_says_so`.
- **Cost.** One more command to leave. After it, the worker and the fleet share no keys.
