# An old upload of a worker's keys passed for current

**Found by** a model that tested operators' tools.

**How it showed.** A relay's only node ran for a while on an empty folder, and then got its own disk back. A key that had
run meanwhile ran again on another worker of the fleet.

**Cause.** On connecting, a worker checked only that the mirrors had the mark of its upload, which the old disk did.

**Fix.** It also looks for its claims to its 64 newest keys, and uploads them all again if one is missing. Until that is
done, another worker can still take a key.

**Cost.** A fleet's worker sorts its ledger at each connection.

**Tests.** `a_worker_claims_its_keys_again…` in the simulator;
`testing/regressions/operator/sole-node-that-gets-its-own-disk-back.py`.
