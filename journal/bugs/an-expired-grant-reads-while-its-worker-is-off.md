# A grant that expired while its worker was off went on reading

**Found by** a model that tested fleets.

**How it showed.** The mirrors served a result 40 s after the end of its grant.

**Cause.** The policy named readers, but not their ends.

**Fix.** The policy has each reader's end, and a mirror judges it by its own clock.

**Cost.** An optional field in the policy. After a renewal that the worker has not seen, the mirrors serve nothing past
the old end until it has run.

**Tests.** `testing/regressions/fleet/expired-grant-reads-while-worker-off.py`.
