# A second ticket gave a worker two names

**Found by** a model that played a facility.

**How it showed.** Everybody listed `core.seq` twice, and no `seq`.

**Cause.** `name_workers` took the withdrawn ticket for a removed worker.

**Fix.** It counts only those that had joined.

**Test.** `testing/regressions/facility/a-second-ticket-gives-a-worker-two-names.py`.

**Cost.** A home that has both names keeps them.
